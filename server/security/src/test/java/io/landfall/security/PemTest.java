package io.landfall.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A change of authority has the operator put two blocks in one file.
@SuppressWarnings("NullAway.Init")
class PemTest {
    @TempDir
    Path temp;

    @ParameterizedTest
    @ValueSource(strings = {"ca.crt", "tokens.pub"})
    void bothBlocksAreReadHoweverTheyWereJoined(String name) throws Exception {
        String first = made("old", name);
        String second = made("new", name);
        for (String joined : List.of(
                first + second,
                first + "\n" + second + "\n",
                first + " " + second,
                first + "\n\uFEFF" + second,
                (first + "\n" + second).replace("\n", "\r\n"),
                (first + "\n" + second).indent(4),
                (first + "\n" + second).replace('\n', ' '),
                "# The old one\n" + first + "\n---\nsubject=CN = Landfall\n" + second)) {
            assertThat(read(name, joined)).as(joined).hasSize(2).doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ca.crt", "tokens.pub"})
    void aBlockThatIsCutAnywhereIsRefused(String name) throws Exception {
        String whole = made("old", name);
        String other = made("new", name);
        for (int kept = 1; kept < other.length(); kept++) {
            String cut = other.substring(0, kept);
            for (String text : List.of(whole + "\n" + cut, cut + whole)) {
                assertThatThrownBy(() -> read(name, text), "%s", text)
                        .hasMessageContaining(name + " is damaged at line");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ca.crt", "tokens.pub"})
    void aBlockThatLostALineIsRefused(String name) throws Exception {
        String whole = made("old", name);
        for (String line : made("new", name).lines().toList()) {
            String text = whole + "\n" + made("new", name).replace(line, "");
            assertThatThrownBy(() -> read(name, text), "%s", text).hasMessageContaining(name + " is damaged at line");
        }
    }

    private String made(String authority, String name) throws IOException, GeneralSecurityException {
        var _ = Authority.openOrCreate(temp.resolve(authority), Duration.ofDays(1));
        return Files.readString(temp.resolve(authority).resolve(name)).strip();
    }

    private List<?> read(String name, String text) throws IOException {
        Path file = Files.writeString(temp.resolve(name), text);
        return name.equals("ca.crt") ? Pem.certificates(file) : Pem.publicKeys(file);
    }
}
