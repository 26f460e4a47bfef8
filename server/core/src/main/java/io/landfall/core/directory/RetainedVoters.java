package io.landfall.core.directory;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Missed;
import io.landfall.core.message.ToDirectory.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/// Keeps the voters that have seen a change of members in their group, while others have missed it.
///
/// The former five can start again if all that hold the change forget it, and one that has left no longer counts
/// among the group's bad disks. So three holders must stay. That danger ends once each node that missed the change
/// has caught up, or its [BalancingSettings#lease] has run out: it then counts as a bad disk in a cold start.
///
/// The last such node does not hold them for that long if it is retired. It takes two old disks beside it, and a cold
/// start doubts those once their [BalancingSettings#shortLease] has run out. A disk that lacks the change got its last
/// one before the record was made.
final class RetainedVoters {
    private final long startNanos;
    /// Somewhat longer than the lease, which a node counts from its last answer and by its own clock.
    private final long patienceNanos;

    private final long shortPatienceNanos;

    private final Map<Integer, Integer> savedVersions = new HashMap<>();
    private final Map<Integer, Long> fetchedNanos = new HashMap<>();
    /// When this term first saw each record that keeps anyone, by the version that the record made.
    private final Map<Integer, Long> seenNanos = new HashMap<>();

    RetainedVoters(BalancingSettings settings, long startNanos) {
        this.startNanos = startNanos;
        patienceNanos = BalancingSettings.lease(settings.replaceAfter()).toNanos() * 11 / 10 + settings.periodNanos();
        shortPatienceNanos =
                BalancingSettings.shortLease(settings.replaceAfter()).toNanos() * 11 / 10;
    }

    void fetched(int node, long nowNanos) {
        fetchedNanos.put(node, nowNanos);
    }

    /// No node that is not retired, or that joins later, is taken to have a lease that began longer ago.
    int oldestLeaseMillis(Catalog catalog, long nowNanos) {
        long nanos = catalog.nodes().stream()
                .filter(node -> !node.retired())
                .mapToLong(node -> nowNanos - fetchedNanos.getOrDefault(node.id(), startNanos))
                .reduce(0, Math::max);
        return Math.clamp(Math.ceilDiv(nanos, 1_000_000), 0, Integer.MAX_VALUE);
    }

    /// The records that the report's leaders need before they may remove a voter.
    List<Missed> reported(int node, Report report, Catalog catalog) {
        savedVersions.put(node, report.savedVersion());
        List<Missed> records = new ArrayList<>();
        for (Report.Led led : report.groups()) {
            List<Integer> unaware =
                    led.unaware().stream().filter(led.voters()::contains).toList();
            if (!unaware.isEmpty()
                    && catalog.group(led.group()) instanceof Group group
                    && !catalog.moves().hasRecorded(group.id(), unaware, led.voters())) {
                List<Integer> kept = led.voters().stream()
                        .filter(id -> !unaware.contains(id))
                        .toList();
                Missed earlier = catalog.moves().missed(group.id());
                records.add(
                        earlier.kept().isEmpty()
                                ? new Missed(group.id(), unaware, kept)
                                : new Missed(
                                        group.id(), union(earlier.unaware(), unaware), union(earlier.kept(), kept)));
            } else if (!led.unaware().isEmpty()) {
                withoutThoseThatLeftAndCaughtUp(led, catalog.moves()).ifPresent(records::add);
            }
        }
        return records;
    }

    /// A leader cannot see a node catch up that has left its group, and would keep even a dead voter on its account.
    /// Such a node becomes a witness that has left, so it makes room for no other to leave.
    ///
    /// Every record counts as one of the present move, so that of an earlier move must stay as it is.
    private Optional<Missed> withoutThoseThatLeftAndCaughtUp(Report.Led led, PendingMoves moves) {
        Missed earlier = moves.missed(led.group());
        List<Integer> caughtUp = led.unaware().stream()
                .filter(id -> earlier.keepsWitnessesFor(id) && !led.voters().contains(id))
                .filter(id -> savedVersions.getOrDefault(id, 0) >= moves.versionOf(led.group()))
                .toList();
        if (caughtUp.isEmpty() || !moves.isCurrent(led.group())) {
            return Optional.empty();
        }
        List<Integer> unaware =
                earlier.unaware().stream().filter(id -> !caughtUp.contains(id)).toList();
        return Optional.of(new Missed(led.group(), unaware, union(earlier.kept(), caughtUp)));
    }

    /// The records that let witnesses go.
    List<Missed> released(Catalog catalog, long nowNanos) {
        Map<Integer, Missed> keeping = catalog.moves().keepingByVersion();
        seenNanos.keySet().retainAll(keeping.keySet());
        List<Missed> records = new ArrayList<>();
        keeping.forEach((version, missed) -> {
            long ageNanos = nowNanos - seenNanos.computeIfAbsent(version, _ -> nowNanos);
            List<Integer> unaware = missed.unaware().stream()
                    .filter(id -> savedVersions.getOrDefault(id, 0) < version)
                    .toList();
            List<Integer> leased =
                    unaware.stream().filter(id -> !hasNoLease(id, nowNanos)).toList();
            boolean isForARetiredNode = leased.size() == 1 && isRetired(leased.getFirst(), catalog);
            if (leased.isEmpty() || ageNanos > (isForARetiredNode ? shortPatienceNanos : patienceNanos)) {
                // The unaware stay on record, so that the leader need not ask again. But not for a later move.
                boolean isCurrent = catalog.moves().isCurrent(missed.group());
                records.add(new Missed(missed.group(), isCurrent ? unaware : List.of(), List.of()));
            }
        });
        return records;
    }

    private static boolean isRetired(int node, Catalog catalog) {
        return node < catalog.nodes().size() && catalog.nodes().get(node).retired();
    }

    /// Only the answer to a fetch renews a lease. An earlier leader may have given one until this term began.
    private boolean hasNoLease(int node, long nowNanos) {
        return nowNanos - fetchedNanos.getOrDefault(node, startNanos) > patienceNanos;
    }

    private static List<Integer> union(List<Integer> some, List<Integer> more) {
        return Stream.concat(some.stream(), more.stream()).distinct().toList();
    }
}
