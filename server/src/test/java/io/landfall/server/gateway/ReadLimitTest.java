package io.landfall.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Call;
import io.landfall.api.ReadRequest;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class ReadLimitTest {
    @Test
    void aReadMayHaveExactlyOneMebibyteOfKeys() {
        ReadRequest.Builder read =
                ReadRequest.newBuilder().setCollection("a").addAllKeys(Collections.nCopies(1_024, "k".repeat(1_024)));
        assertThat(RequestChecks.accepts(Call.newBuilder().setRead(read).build()))
                .isTrue();
        assertThat(RequestChecks.accepts(
                        Call.newBuilder().setRead(read.addKeys("k")).build()))
                .isFalse();
    }
}
