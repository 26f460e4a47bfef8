package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.message.MessageCodec;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Messages and catalog events as an earlier build sent them, which `formats/Freeze.java` wrote down. A failure means
/// that a tag's bytes have changed: give the new form a new tag, and never edit the file.
class FrozenBytesTest {
    @ParameterizedTest
    @ValueSource(ints = {13, 14, 15, 16})
    void eachIsReadWholeAndWrittenAgainAsItWas(int version) throws IOException {
        assertThat(Files.readAllLines(Path.of("src/test/resources/formats/messages-" + version + ".txt")))
                .hasSizeGreaterThan(200)
                .allSatisfy(line -> {
                    String frozen = line.substring(line.indexOf(' ') + 1);
                    Encoder again = new Encoder();
                    MessageCodec.write(
                            MessageCodec.read(new Decoder(HexFormat.of().parseHex(frozen))), again);

                    assertThat(HexFormat.of().formatHex(again.toArray()))
                            .as(line)
                            .isEqualTo(frozen);
                });
    }
}
