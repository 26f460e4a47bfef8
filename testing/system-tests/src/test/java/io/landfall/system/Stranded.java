package io.landfall.system;

import static io.landfall.api.Faults.Stall.Step.COMMIT;
import static io.landfall.system.TestCluster.seconds;
import static io.landfall.system.TestCluster.stall;
import static io.landfall.system.TestCluster.unique;

import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/// Makes true partials: each booking's invoice lands, and a rival takes its lane after the hold.
final class Stranded {
    private Stranded() {}

    /// Each adds 950 to the key of its ID in `invoices`, and misses an add of 1, up to 1, to that key in `capacity`.
    static List<Outcome.Partial> bookings(TestCluster cluster, String invoices, String capacity, int count) {
        return bookings(
                cluster,
                invoices,
                capacity,
                Stream.generate(() -> unique("stranded")).limit(count).toList());
    }

    static List<Outcome.Partial> bookings(TestCluster cluster, String invoices, String capacity, List<String> ids) {
        return bookings(cluster, invoices, capacity, ids, (_, _) -> {});
    }

    /// @param says is given each draft, with its ID
    static List<Outcome.Partial> bookings(
            TestCluster cluster, String invoices, String capacity, List<String> ids, BiConsumer<Draft, String> says) {
        Landfall landfall = cluster.client();
        cluster.setFaults(stall(capacity, COMMIT));
        List<CompletableFuture<Outcome>> outcomes = ids.stream()
                .map(id -> book(landfall, id, invoices, capacity, 1, says))
                .toList();
        Await.until("every invoice lands", () -> allAre(landfall, invoices, ids, 950));
        ids.forEach(id -> {
            var _ = book(landfall, "rival-" + id, invoices, capacity, 60, (_, _) -> {});
        });
        List<String> rivals = ids.stream().map(id -> "rival-" + id).toList();
        Await.until("every rival has taken its lane", () -> allAre(landfall, invoices, rivals, 950));
        cluster.heal();
        return outcomes.stream()
                .map(outcome -> (Outcome.Partial) outcome.join())
                .toList();
    }

    private static CompletableFuture<Outcome> book(
            Landfall landfall,
            String id,
            String invoices,
            String capacity,
            int holdSeconds,
            BiConsumer<Draft, String> says) {
        Draft draft = new Draft().add(invoices, id, 950).add(capacity, id.replace("rival-", ""), 1, 0, 1);
        says.accept(draft, id);
        return Retrying.pastElections(
                landfall,
                draft.toBuilder(id)
                        .setHold(seconds(holdSeconds))
                        .setTimeout(seconds(30))
                        .build());
    }

    private static boolean allAre(Landfall landfall, String collection, List<String> keys, long value) {
        return landfall.read(collection, keys).getEntriesList().stream().allMatch(entry -> entry.getInt() == value);
    }
}
