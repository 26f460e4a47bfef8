package io.landfall.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import org.junit.jupiter.api.Test;

class FieldLimitTest {
    @Test
    void fewKeysWithManyAddsOnExpiryAreRefusedForTheirFields() {
        String adds = String.join(",", Collections.nCopies(8, "{\"key\":\"c\",\"delta\":1}"));
        String put = "{\"put\":{\"key\":\"k\",\"int\":1,\"ttl\":\"9s\",\"onExpiry\":[" + adds + "]}}";
        String request = "{\"parts\":[{\"actions\":[" + String.join(",", Collections.nCopies(4000, put)) + "]}]}";

        assertThatThrownBy(() -> DecodedSizes.ofJson(request.getBytes(UTF_8))).hasMessageContaining("100000 fields");
    }
}
