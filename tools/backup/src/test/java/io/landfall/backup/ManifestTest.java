package io.landfall.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class ManifestTest {
    @Test
    void oneOfALaterFormatIsRefusedAsThat() {
        Encoder out = new Encoder().bytes(Bytes.of("landfall backup")).number(99);
        CRC32C checksum = new CRC32C();
        checksum.update(out.toArray());
        byte[] bytes = out.fixedInt((int) checksum.getValue()).toArray();

        assertThatThrownBy(() -> Manifest.decode(bytes, "manifest"))
                .hasMessageContaining("was written by a later version");
    }
}
