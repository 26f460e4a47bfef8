package io.landfall.core.directory;

import static java.util.Comparator.reverseOrder;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Missed;
import io.landfall.core.message.ToDirectory.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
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
    private static final int CLOCKS_THAT_AGE_A_RECORD = 2;

    private final long startNanos;
    /// Somewhat longer than the lease, which a node counts from its last answer and by its own clock.
    private final long patienceNanos;

    private final Map<Integer, Integer> savedVersions = new HashMap<>();
    private final Map<Integer, Integer> agedVersions = new HashMap<>();
    private final Map<Integer, Long> fetchedNanos = new HashMap<>();
    /// When this term first saw each record that keeps anyone, by the version that the record made.
    private final Map<Integer, Long> seenNanos = new HashMap<>();

    RetainedVoters(BalancingSettings settings, long startNanos) {
        this.startNanos = startNanos;
        patienceNanos = BalancingSettings.lease(settings.replaceAfter()).toNanos() * 11 / 10 + settings.periodNanos();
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
        agedVersions.put(node, report.agedVersion());
        List<Missed> records = new ArrayList<>();
        for (Report.Led led : report.groups()) {
            List<Integer> unaware =
                    led.unaware().stream().filter(led.voters()::contains).toList();
            if (!unaware.isEmpty()
                    && catalog.group(led.group()) instanceof Group group
                    && !catalog.isRemoved(group.id())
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
            }
        }
        return records;
    }

    /// Whether that report may let a witness go. Call before [#reported].
    boolean isNews(int node, Report report, Catalog catalog) {
        int saved = savedVersions.getOrDefault(node, 0);
        return report.savedVersion() > saved && catalog.moves().waitsFor(node, saved);
    }

    /// The records that let witnesses go, or that name fewer nodes as unaware.
    ///
    /// @param hasLeft whether the group's leader has said that the node has no vote there
    List<Missed> released(Catalog catalog, BiPredicate<Group, Integer> hasLeft, long nowNanos) {
        Map<Integer, Missed> keeping = catalog.moves().keepingByVersion();
        seenNanos.keySet().retainAll(keeping.keySet());
        int agedVersion = agedVersion();
        List<Missed> records = new ArrayList<>();
        keeping.forEach((version, missed) -> {
            long ageNanos = nowNanos - seenNanos.computeIfAbsent(version, _ -> nowNanos);
            List<Integer> unaware = missed.unaware().stream()
                    .filter(id -> savedVersions.getOrDefault(id, 0) < version)
                    .toList();
            List<Integer> leased =
                    unaware.stream().filter(id -> !hasNoLease(id, nowNanos)).toList();
            boolean isForARetiredNode = leased.size() == 1 && isRetired(leased.getFirst(), catalog);
            if (leased.isEmpty() || ageNanos > patienceNanos || (isForARetiredNode && version <= agedVersion)) {
                // The unaware stay on record, so that the leader need not ask again. But not for a later move.
                boolean isCurrent = catalog.moves().isCurrent(missed.group());
                records.add(new Missed(missed.group(), isCurrent ? unaware : List.of(), List.of()));
            } else if (catalog.group(missed.group()) instanceof Group group) {
                without(missed, id -> !unaware.contains(id) && hasLeft.test(group, id))
                        .ifPresent(records::add);
            }
        });
        return records;
    }

    /// A node that has caught up and left may be switched off at any moment, and could then tell no later leader of
    /// the directory, nor answer a later record. So its word is logged at once.
    /// It becomes a witness that has left, so it makes room for no other to leave.
    private static Optional<Missed> without(Missed earlier, Predicate<Integer> hasCaughtUpAndLeft) {
        List<Integer> caughtUp =
                earlier.unaware().stream().filter(hasCaughtUpAndLeft).toList();
        List<Integer> unaware =
                earlier.unaware().stream().filter(hasCaughtUpAndLeft.negate()).toList();
        return caughtUp.isEmpty()
                ? Optional.empty()
                : Optional.of(new Missed(earlier.group(), unaware, union(earlier.kept(), caughtUp)));
    }

    /// The records up to this version are older than a short lease. The nodes time that, since a drain often moves the
    /// directory's leader, whose own count would start again.
    private int agedVersion() {
        return agedVersions.values().stream()
                .sorted(reverseOrder())
                .skip(CLOCKS_THAT_AGE_A_RECORD - 1)
                .findFirst()
                .orElse(0);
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
