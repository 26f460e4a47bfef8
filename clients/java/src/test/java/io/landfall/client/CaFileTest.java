package io.landfall.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CaFileTest {
    private static final String OLD = "-----BEGIN CERTIFICATE-----\nb2xk\n-----END CERTIFICATE-----";
    private static final String NEW = OLD.replace("b2xk", "bmV3");

    @ParameterizedTest
    @ValueSource(strings = {"", "\n", " ", "\r\n\uFEFF", "\nsubject=CN=next\n"})
    void bothCertificatesAreKeptHoweverTheyWereJoined(String between) {
        assertThat(CaFile.blocksOf((OLD + between + NEW).getBytes(UTF_8), Path.of("ca.crt")))
                .asString(UTF_8)
                .isEqualTo(OLD + "\n" + NEW + "\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {" \n", "\r", "\t\r\n", "\n  ", " "})
    void aCertificateIsTheSameHoweverItsLinesEnd(String end) {
        assertThat(CaFile.blocksOf(OLD.replace("\n", end).getBytes(UTF_8), Path.of("ca.crt")))
                .asString(UTF_8)
                .isEqualTo(OLD + "\n");
    }

    @Test
    void aFileThatIsCutAnywhereInACertificateIsRefusedByName(@TempDir Path temp) throws IOException {
        for (int length = 1; length < NEW.length(); length++) {
            Path file = Files.writeString(temp.resolve("ca.crt"), OLD + "\n" + NEW.substring(0, length));
            assertThatThrownBy(() -> Credentials.of(file, () -> "token"))
                    .hasMessageContainingAll(file.toString(), "cut short");
        }
    }
}
