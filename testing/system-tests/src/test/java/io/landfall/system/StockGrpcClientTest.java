package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import io.landfall.api.ChangesRequest;
import io.landfall.api.LandfallGrpc;
import io.landfall.api.ReadRequest;
import io.landfall.api.ScanRequest;
import io.landfall.client.Credentials;
import io.landfall.client.Draft;
import io.landfall.client.Outcome;
import io.landfall.junit.LandfallDev;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// A generated stub takes answers of up to 4 MiB, and reports a longer one as `RESOURCE_EXHAUSTED`, which reads as
/// overload.
class StockGrpcClientTest {
    @RegisterExtension
    static final LandfallDev dev = LandfallDev.withCollections("wide", "narrow").withCommand(Command.LANDFALL);

    private final ManagedChannel channel =
            Credentials.none().channelTo(dev.address()).build();
    private final LandfallGrpc.LandfallBlockingStub stub = LandfallGrpc.newBlockingStub(channel);

    @AfterEach
    void close() {
        channel.shutdownNow();
    }

    @Test
    void aReadFitsOrIsRefusedAsInvalid() {
        List<String> keys = IntStream.range(0, 10_000)
                .mapToObj(n -> "%05d".formatted(n) + "k".repeat(99))
                .toList();
        for (int first = 0; first < keys.size(); first += 1000) {
            Draft draft = new Draft();
            keys.subList(first, first + 1000).forEach(key -> draft.put("wide", key, "v".repeat(298)));
            commit(draft, "id-%05d".formatted(first));
        }
        ReadRequest.Builder read = ReadRequest.newBuilder().setCollection("wide");

        assertThat(stub.read(read.addAllKeys(keys.subList(0, 9800)).build()).getEntriesCount())
                .isEqualTo(9800);
        assertThatThrownBy(() -> stub.read(read.clearKeys().addAllKeys(keys).build()))
                .hasMessageContainingAll("INVALID_ARGUMENT", "read fewer");
        assertThat(dev.client().read("wide", keys).getEntriesCount()).isEqualTo(10_000);
    }

    /// Tiny entries have the most framing, and the largest value comes when a page is nearly full.
    @Test
    void theLargestPagesFit() {
        for (int batch = 0; batch < 12; batch++) {
            Draft draft = new Draft();
            for (int key = 0; key < 10_000; key++) {
                draft.put("narrow", Integer.toString(batch * 10_000 + key, 36), -1);
            }
            commit(draft, batch + "n".repeat(250));
            commit(new Draft().put("narrow", "~" + batch, "v".repeat(1_040_000)), "large-" + batch);
        }

        for (String prefix : List.of("", "~")) {
            assertThat(stub.scan(ScanRequest.newBuilder()
                                    .setCollection("narrow")
                                    .setPrefix(prefix)
                                    .setLimit(10_000)
                                    .build())
                            .getNextPageToken())
                    .isNotEmpty();
        }
        assertThat(stub.changes(ChangesRequest.newBuilder()
                                .setCollection("narrow")
                                .setLimit(10_000)
                                .build())
                        .getChangesCount())
                .isBetween(1, 23);
    }

    private static void commit(Draft draft, String id) {
        assertThat(dev.client().submit(draft.build(id))).isInstanceOf(Outcome.Committed.class);
    }
}
