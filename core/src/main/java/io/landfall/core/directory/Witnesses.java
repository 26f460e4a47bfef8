package io.landfall.core.directory;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Missed;
import io.landfall.core.message.ToDirectory.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// Keeps the voters that have seen a change of members in their group, while two others have missed it.
///
/// Only three of the former five hold such a change. If one of those left, it would no longer count among the group's
/// bad disks, so all three could forget, and the former five could start again. That danger ends once a node that
/// missed the change has saved a later catalog, or once its [Balancing#lease] has run out: a cold start with a lost
/// disk then waits for the newer nodes, or for an order.
final class Witnesses {
    private final long startNanos;
    /// Somewhat longer than the lease, which a node counts from its last answer and by its own clock.
    private final long patienceNanos;

    private final Map<Integer, Integer> savedVersions = new HashMap<>();
    private final Map<Integer, Long> fetchedNanos = new HashMap<>();
    /// When this term first saw each record that keeps anyone, by the version that the record made.
    private final Map<Integer, Long> seenNanos = new HashMap<>();

    Witnesses(Balancing settings, long startNanos) {
        this.startNanos = startNanos;
        patienceNanos = Balancing.lease(settings.replaceAfter()).toNanos() * 11 / 10 + settings.periodNanos();
    }

    void fetched(int node, long nowNanos) {
        fetchedNanos.put(node, nowNanos);
    }

    /// The records that the report's leaders need before they may remove a voter.
    List<Missed> reported(int node, Report report, Catalog catalog) {
        savedVersions.put(node, report.savedVersion());
        List<Missed> records = new ArrayList<>();
        for (Report.Led led : report.groups()) {
            List<Integer> unaware =
                    led.unaware().stream().filter(led.voters()::contains).toList();
            if (unaware.size() > 1
                    && catalog.group(led.group()) instanceof Group group
                    && !catalog.moves().hasRecorded(group.id(), unaware)) {
                List<Integer> kept = led.voters().stream()
                        .filter(id -> !unaware.contains(id))
                        .toList();
                Missed earlier = catalog.moves().missed(group.id());
                records.add(
                        earlier.kept().isEmpty()
                                ? new Missed(group.id(), unaware, kept)
                                : new Missed(
                                        group.id(), union(earlier.unaware(), unaware), union(earlier.kept(), kept)));
            }
        }
        return records;
    }

    /// The records that let witnesses go.
    List<Missed> released(Catalog catalog, long nowNanos) {
        Map<Integer, Missed> keeping = catalog.moves().keepingByVersion();
        seenNanos.keySet().retainAll(keeping.keySet());
        List<Missed> records = new ArrayList<>();
        keeping.forEach((version, missed) -> {
            boolean expired = nowNanos - seenNanos.computeIfAbsent(version, _ -> nowNanos) > patienceNanos;
            long unaware = missed.unaware().stream()
                    .filter(id -> savedVersions.getOrDefault(id, 0) < version)
                    .filter(id -> !hasNoLease(id, nowNanos))
                    .count();
            if (expired || unaware <= 1) {
                // The unaware stay on record, so that the leader need not ask again. But not for a later move.
                boolean isCurrent = catalog.moves().hasRecorded(missed.group(), missed.unaware());
                records.add(new Missed(missed.group(), isCurrent ? missed.unaware() : List.of(), List.of()));
            }
        });
        return records;
    }

    /// Only the answer to a fetch renews a lease. An earlier leader may have given one until this term began.
    private boolean hasNoLease(int node, long nowNanos) {
        return nowNanos - fetchedNanos.getOrDefault(node, startNanos) > patienceNanos;
    }

    private static List<Integer> union(List<Integer> some, List<Integer> more) {
        return Stream.concat(some.stream(), more.stream()).distinct().toList();
    }
}
