package io.landfall.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import org.junit.jupiter.api.Test;

class FieldLimitTest {
    @Test
    void asManyExpiringPutsAsFitATransactionMayEachHaveEightAdds() {
        assertThat(DecodedSizes.ofJson(expiringPuts(5000))).isPositive();
    }

    @Test
    void farMoreAreRefusedBeforeTheyAreDecoded() {
        assertThatThrownBy(() -> DecodedSizes.ofJson(expiringPuts(6000))).hasMessageContaining("210000 fields");
    }

    private static byte[] expiringPuts(int count) {
        String adds = String.join(",", Collections.nCopies(8, "{\"collection\":\"a\",\"key\":\"c\",\"delta\":1}"));
        String put = "{\"put\":{\"key\":\"k\",\"int\":1,\"ttl\":\"9s\",\"onExpiry\":[" + adds + "]}}";
        return ("{\"parts\":[{\"actions\":[" + String.join(",", Collections.nCopies(count, put)) + "]}]}")
                .getBytes(UTF_8);
    }
}
