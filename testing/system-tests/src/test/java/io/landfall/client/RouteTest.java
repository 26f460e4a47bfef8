package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.directory.Catalog;
import io.landfall.core.wire.Bytes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// The client shares no code with the server, so only this module can compare the two.
class RouteTest {
    @Test
    void theClientFindsTheShardThatTheServerUsesForEveryAttemptOfAName() {
        List<Catalog.Node> founders = IntStream.range(0, 5)
                .mapToObj(id -> new Catalog.Node(id, "api-" + id, "peer-" + id, "", ""))
                .toList();
        for (int shards : new int[] {1, 2, 20, 256}) {
            Catalog catalog = Catalog.founded(founders, shards);
            for (int i = 0; i < 1_000; i++) {
                String name = (i % 2 == 0 ? "booking-" : "Köln/港-") + i;
                int shard = catalog.shardOf(Bytes.of(name)) - 1;
                assertThat(NodeChooser.shardOf(name, shards)).isEqualTo(shard);
                assertThat(NodeChooser.shardOf(name + "~2", shards)).isEqualTo(shard);
            }
        }
    }
}
