package io.landfall.simulator;

import static io.landfall.simulator.ExpiryTest.expiry;
import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.util.Timestamps;
import io.landfall.api.Entry;
import io.landfall.api.KeyExpiry;
import io.landfall.api.Write;
import io.landfall.backup.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Reads, scans and changes say when a key expires, and what it gives back. All times are simulated.
class ExpiryShownTest {
    private static final String GIVES_BACK = expiry(600, "b", "lane", 2);
    private static final String READ = "read { collection: 'a' keys: 'hold' keys: 'plain' %s }";

    @AutoClose
    private final Scene scene = new Scene("a", "b");

    @Test
    void everyWayOfReadingShowsItAndOnlyForTheKeyThatExpires() {
        String cursor = scene.call("cut { follow: true }").getCut().getCursor();
        long due = putHoldAndPlain(put("hold", 2, GIVES_BACK));

        for (int pass = 0; pass < 2; pass++) {
            assertEntries(read(""), due);
            assertEntries(read("tentative: true"), due);
            assertEntries(scene.call("scan { collection: 'a' }").getScan().getEntriesList(), due);
            var snapshot = scene.call(
                            "snapshot { reads { collection: 'a' keys: 'hold' keys: 'plain' } scans { collection: 'a' } }")
                    .getSnapshot();
            assertEntries(snapshot.getReads(0).getEntriesList(), due);
            assertEntries(snapshot.getScans(0).getEntriesList(), due);
            assertWrites(
                    scene.call("changes { collection: 'a' }")
                            .getChanges()
                            .getChanges(0)
                            .getWritesList(),
                    due);
            assertWrites(firstInTheStream(cursor), due);
            restartAllNodes();
            due = Timestamps.toMillis(read("").getFirst().getExpiry().getDeadline());
        }
    }

    @Test
    void theKeyGoesAtTheDeadlineThatWasShownAfterAnOutage() {
        long first = putHoldAndPlain(put("hold", 2, GIVES_BACK));
        scene.pass(100);
        restartAllNodes();
        long due = Timestamps.toMillis(read("").getFirst().getExpiry().getDeadline());
        assertThat(due).isGreaterThan(first);

        scene.pass((due - nowMillis()) / 1000.0 - 1);
        assertThat(read("").getFirst().getRevision()).isPositive();
        scene.pass(3);

        assertThat(read("").getFirst())
                .isEqualTo(Entry.newBuilder().setKey("hold").build());
    }

    @Test
    void aLongValueShowsItToo() {
        long due =
                putHoldAndPlain("actions { put { key: 'hold' text: '" + "x".repeat(9000) + "' " + GIVES_BACK + " } }");
        assertEntries(read(""), due);
        scene.pass(3);
        assertEntries(read(""), due);
        restartAllNodes();

        assertShown(read("").getFirst().getExpiry().toBuilder().clearDeadline().build(), 0);
    }

    @Test
    void aWriteThatIsOnlyStagedIsShownWithItsExpiry() {
        scene.setFaults("stalls { collection: 'a' step: COMMIT }");
        long due = nowMillis() + 600_000;
        var _ = scene.startSubmit(part("a", put("hold", 2, GIVES_BACK)));
        scene.pass(0.5);

        List<Entry> entries = read("tentative: true turn { name: 'next' }");

        assertThat(entries.getFirst().getProvisional()).isTrue();
        assertEntries(entries, due);
    }

    @Test
    void aCancelledExpiryAndAddsToADroppedCollectionAreNotShown() {
        scene.commit(part("a", put("hold", 2, GIVES_BACK) + put("plain", 2, GIVES_BACK)));
        scene.commit(part("a", put("plain", 3, "cancel_expiry: true")));
        scene.call("drop_collection { name: 'b' }");
        restartAllNodes();

        assertThat(read("").getFirst().getExpiry().getTtl().getSeconds()).isEqualTo(600);
        assertThat(read("").getFirst().getExpiry().getOnExpiryList()).isEmpty();
        assertThat(read("").getLast().hasExpiry()).isFalse();
    }

    @Test
    void aNodesOwnCopyHasNoDeadlineSoThatReplicasCompareEqual() {
        var _ = putHoldAndPlain(put("hold", 2, GIVES_BACK));
        scene.pass(3);

        for (int node = 0; node < 5; node++) {
            scene.callThrough(node);
            var page = scene.call("scan { collection: 'a' local: true }").getScan();
            assertShown(page.getEntries(0).getExpiry(), 0);
        }
    }

    @Test
    void aRestoreShowsAndGuardsEveryExpiryThatStillCounts(@TempDir Path folder) throws IOException {
        try (BackupScene old = new BackupScene(1);
                BackupScene restored = new BackupScene(2)) {
            List.of("a", "b").forEach(old.access::create);
            String holds = IntStream.range(0, 2500)
                    .mapToObj(n -> put("hold/" + n, 2, GIVES_BACK))
                    .collect(joining());
            old.call("submit { id: 'holds' " + part("a", holds + put("plain", 1, GIVES_BACK)) + " }");
            old.call("submit { id: 'kept' " + part("a", put("plain", 1, "cancel_expiry: true")) + " }");
            old.backUp(folder);

            var _ = restored.restore(folder, new Target.Latest());

            var careless = restored.call("submit { id: 'careless' " + part("a", put("hold/999", 1, "")) + " }");
            assertThat(careless.getOutcome().getReason()).isEqualTo(io.landfall.api.Reason.EXPIRY_PENDING);
            long due = Timestamps.toMillis(careless.getOutcome().getTime()) + 600_000;
            List<Entry> entries = restored.call("scan { collection: 'a' limit: 10000 }")
                    .getScan()
                    .getEntriesList();
            assertThat(entries).hasSize(2501);
            assertThat(entries.getLast().hasExpiry()).isFalse();
            entries.subList(0, 2500).forEach(entry -> assertShown(entry.getExpiry(), due));
        }
    }

    /// Returns when the hold is due.
    private long putHoldAndPlain(String hold) {
        var outcome = scene.submit(part("a", hold + put("plain", 1, ""))).getOutcome();
        return Timestamps.toMillis(outcome.getTime()) + 600_000;
    }

    private long nowMillis() {
        return Timestamps.toMillis(
                scene.submit(part("b", put("now", 1, ""))).getOutcome().getTime());
    }

    private void restartAllNodes() {
        scene.pass(3);
        scene.cluster.members().forEach(host -> host.machine.losePower());
        scene.cluster.members().forEach(Host::start);
        scene.pass(40);
    }

    private List<Entry> read(String fields) {
        return scene.call(READ.formatted(fields)).getRead().getEntriesList();
    }

    private List<Write> firstInTheStream(String cursor) {
        var page = scene.call("cluster_changes { cursor: '" + cursor + "' wait { seconds: 5 } }")
                .getClusterChanges();
        return page.getEvents(0).hasTransaction()
                ? page.getEvents(0).getTransaction().getChanges(0).getWritesList()
                : firstInTheStream(page.getCursor());
    }

    private static void assertEntries(List<Entry> entries, long due) {
        assertThat(entries).map(Entry::hasExpiry).containsExactly(true, false);
        assertShown(entries.getFirst().getExpiry(), due);
    }

    private static void assertWrites(List<Write> writes, long due) {
        assertThat(writes).map(Write::hasExpiry).containsExactly(true, false);
        assertShown(writes.getFirst().getExpiry(), due);
    }

    /// @param due 0 if it is to have no deadline
    private static void assertShown(KeyExpiry shown, long due) {
        assertThat(shown.toBuilder().clearDeadline().build()).isEqualTo(Scene.parse(GIVES_BACK, KeyExpiry.class));
        assertThat(Timestamps.toMillis(shown.getDeadline())).isCloseTo(due, within(2_000L));
    }
}
