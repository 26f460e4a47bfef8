package io.landfall.core.directory;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Node;
import io.landfall.core.directory.Communities.Community;
import io.landfall.core.directory.PlacementDraft.Kind;
import io.landfall.core.directory.RecentTraffic.Use;
import io.landfall.core.message.ToDirectory;
import io.landfall.core.runtime.Convoy;
import io.landfall.core.runtime.Metric;
import io.landfall.core.wire.ClusterVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Decides which collections live together, and in which cell. [ReplicaBalancer] takes them there, and
/// [LeaderPlanner] says who leads them. See `journal/living-together.md`.
///
/// A name's hash picks its ledger shard, so a transaction fuses only if its client chose a *near* name. Without
/// that, one leader for a community is slower than five, so such traffic is left as it is.
///
/// Invariant: under a constant load it comes to rest. A collection stays in its [Gathering] until the whole is
/// dissolved, and that takes clearly worse figures than forming one does.
final class GatheringPlanner {
    /// A minute, at the usual period.
    private static final int STRETCHES_TO_LAST = 6;

    /// Only a gathering's leader has samples of what fuses. By then it has sent them again, or its deputy has
    /// sent new ones.
    private static final int WEIGHINGS_TO_HEAR_ALL = 4;

    /// Longer than [CellShape] rests before its second and third tries.
    private static final int WEIGHINGS_SPREAD_FOR_GOOD = 36;

    private static final double LEAST_NEAR_SHARE = 0.8;
    private static final double LEAST_FUSABLE_SHARE = 0.4;

    /// The transactions a second that a leader is given for each loop but one, which its sockets take.
    private static final double RATE_OF_A_LOOP = 13_000;

    private static final double OVERLOADED = 1.25;
    private static final double CLEARLY_LESS = 0.8;

    /// Each leader then has a deputy that leads nothing, and all five nodes can follow both.
    private static final int MOST_IN_A_CELL = 2;

    /// A gathering may fill a cell's disks to this share, which is clearly less than makes groups leave.
    private static final double MOST_DISK_SHARE = 0.35;

    /// A gathering's transactions a second, and how many of those could commit in one round.
    private static final class Rates {
        double all;
        double fusable;
    }

    private final double leastRate;
    private final NodeReports reports;
    private final MoveHysteresis hysteresis;
    private final Consumer<Metric> metrics;
    private final RecentTraffic traffic;
    private final List<Gathering> gatherings = new ArrayList<>();
    private final Map<Integer, Gathering> byCollection = new HashMap<>();

    /// For a collection whose gathering no leader could carry: the rate below which it is tried again.
    private final Map<Integer, Double> rateLimits = new HashMap<>();

    GatheringPlanner(
            Catalog catalog,
            Map<Integer, Lead> leads,
            BalancingSettings settings,
            NodeReports reports,
            MoveHysteresis hysteresis,
            Consumer<Metric> metrics) {
        this.reports = reports;
        this.hysteresis = hysteresis;
        this.metrics = metrics;
        leastRate = settings.leastLoad();
        traffic = new RecentTraffic(settings.periodNanos());
        leads.keySet().stream()
                .sorted()
                .forEach(cell -> leads.getOrDefault(cell, Lead.NONE).gatherings().stream()
                        .map(recorded -> new Gathering(cell, recorded, catalog))
                        .forEach(gatherings::add));
        gatherings.forEach(each -> each.collections.forEach(collection -> byCollection.put(collection, each)));
    }

    void reported(int node, ToDirectory.Traffic sample, Catalog catalog, long nowNanos) {
        traffic.add(
                node,
                sample,
                id -> catalog.isCollection(id) && id < catalog.groups().size(),
                nowNanos);
    }

    List<Gathering> in(int cell) {
        return gatherings.stream().filter(each -> each.cell == cell).toList();
    }

    /// Whether it is in a gathering, and so moves only if a node leaves or a disk is pressed.
    boolean keeps(Group group) {
        return byCollection.containsKey(group.id())
                || (!gatherings.isEmpty() && gatherings.stream().anyMatch(each -> each.shards.contains(group.id())));
    }

    /// Call once the draft has all its other moves. Lets go of what has left, and shares out each cell's shards.
    void tidy(PlacementDraft draft) {
        for (Gathering each : List.copyOf(gatherings)) {
            for (int group : each.groups()) {
                if (!draft.has(group) || draft.group(group).cell() != each.cell) {
                    each.shards.remove(group);
                    each.collections.remove(group);
                    byCollection.remove(group, each);
                }
            }
            if (each.collections.isEmpty()
                    || !isOneOfSeveralFives(draft, each.cell)
                    || hasConvoysOff(draft, each.cell)) {
                dissolve(each);
            }
        }
        gatherings.forEach(each -> giveShards(draft, each));
    }

    /// Such nodes send no samples, so the gathering would pass for idle, and keep its collections for ever.
    private boolean hasConvoysOff(PlacementDraft draft, int cell) {
        return draft.nodesOf(cell).stream()
                .anyMatch(node -> reports.hasReported(node.id())
                        && !reports.vitals(node.id()).formsConvoys());
    }

    /// The groups of a larger cell have different voters, and so no convoy.
    private static boolean isOneOfSeveralFives(PlacementDraft draft, int cell) {
        return draft.cells.byNumber().size() > 1 && draft.nodesOf(cell).size() == FailureDomains.MEMBERS;
    }

    /// Up to one for each loop. More would only bring it more of the other traffic's names.
    private void giveShards(PlacementDraft draft, Gathering gathering) {
        List<Group> ofCell = draft.groupsOf(gathering.cell, Kind.SHARD);
        int loops = loopsOf(draft, gathering.cell);
        int share = Math.clamp(ofCell.size() / in(gathering.cell).size(), 1, loops);
        while (gathering.shards.size() > share && ofCell.stream().allMatch(this::keeps)) {
            gathering.shards.removeLast();
        }
        for (int lacking = share - gathering.shards.size(); lacking > 0; lacking--) {
            ofCell.stream()
                    .filter(shard -> !keeps(shard))
                    .min(comparingLong(shard -> gathering.shards.stream()
                            .filter(own -> (own - shard.id()) % loops == 0)
                            .count()))
                    .ifPresent(shard -> gathering.shards.add(shard.id()));
        }
    }

    /// Call once a period.
    void weigh(PlacementDraft draft, List<Integer> healthyCells, long nowNanos) {
        List<Use> uses = traffic.uses(nowNanos);
        boolean hasNewcomers = hasNewcomers(uses);
        Map<Gathering, Rates> rates = measure(uses);
        List<Integer> hosts =
                healthyCells.stream().filter(cell -> mayHost(draft, cell)).toList();
        List.copyOf(gatherings).forEach(each -> review(draft, each, rates.getOrDefault(each, new Rates()), hosts));
        dissolveThoseInVainForAMinute(draft, nowNanos);
        double nearRate =
                uses.stream().filter(Use::hasNearName).mapToDouble(Use::rate).sum();
        double mostRate =
                hosts.stream().mapToDouble(cell -> mostRate(draft, cell)).max().orElse(0);
        List<Community> worthy = hosts.isEmpty() || !hasNewcomers || nearRate < LEAST_NEAR_SHARE * leastRate
                ? List.of()
                : Communities.of(uses, draft.groupsEver()).stream()
                        .filter(community -> isWorthGathering(community, mostRate))
                        .toList();
        if (!worthy.isEmpty()) {
            double[][] past = traffic.nearRates(draft.groupsEver(), nowNanos);
            worthy.stream()
                    .filter(community -> hasLasted(community, past))
                    .forEach(community -> place(draft, community, past, hosts));
        }
        spreadOverCells(draft, hosts);
    }

    private boolean hasNewcomers(List<Use> uses) {
        return uses.stream()
                .filter(Use::hasNearName)
                .anyMatch(use -> Arrays.stream(use.collections()).anyMatch(id -> !byCollection.containsKey(id)));
    }

    private Map<Gathering, Rates> measure(List<Use> uses) {
        Map<Gathering, Rates> rates = new HashMap<>();
        for (Use use : gatherings.isEmpty() ? List.<Use>of() : uses) {
            Gathering ofTheFirst = byCollection.get(use.collections()[0]);
            boolean isFusable = use.hasNearName();
            for (int collection : use.collections()) {
                Gathering own = byCollection.get(collection);
                isFusable &= own != null && own.equals(ofTheFirst);
                if (own != null) {
                    rates.computeIfAbsent(own, _ -> new Rates()).all += use.rate() / use.collections().length;
                }
            }
            if (isFusable && ofTheFirst != null) {
                rates.computeIfAbsent(ofTheFirst, _ -> new Rates()).fusable += use.rate();
            }
        }
        return rates;
    }

    /// One that is idle does no harm, and is there for its next busy hour.
    private void review(PlacementDraft draft, Gathering each, Rates rates, List<Integer> hosts) {
        each.rate = rates.all;
        boolean isSpread = each.order.isEmpty() && hosts.contains(each.cell) && each.hasArrived(draft);
        each.weighAgainst(mostRate(draft, each.cell));
        each.weighingsInVain = isInVain(draft, each, rates) ? each.weighingsInVain + 1 : 0;
        each.weighingsSpread = each.rate >= leastRate && isSpread ? each.weighingsSpread + 1 : 0;
        if (each.weighingsSpread >= WEIGHINGS_SPREAD_FOR_GOOD) {
            each.collections.forEach(id -> rateLimits.put(id, CLEARLY_LESS * each.rate));
            dissolve(each);
        }
    }

    /// The minute is read from the samples, since on busy hosts no term lasts that long.
    private void dissolveThoseInVainForAMinute(PlacementDraft draft, long nowNanos) {
        List<Gathering> inVain = new ArrayList<>(gatherings);
        inVain.removeIf(each -> each.weighingsInVain < WEIGHINGS_TO_HEAR_ALL);
        for (int stretch = 1; stretch < STRETCHES_TO_LAST && !inVain.isEmpty(); stretch++) {
            Map<Gathering, Rates> rates = measure(traffic.usesIn(stretch, nowNanos));
            inVain.removeIf(each -> !isInVain(draft, each, rates.getOrDefault(each, new Rates())));
        }
        inVain.forEach(this::dissolve);
    }

    private boolean isInVain(PlacementDraft draft, Gathering each, Rates rates) {
        return rates.all >= leastRate
                && (rates.fusable < LEAST_FUSABLE_SHARE * rates.all
                        || rates.all > OVERLOADED * mostRate(draft, each.cell));
    }

    private boolean isWorthGathering(Community community, double mostRate) {
        return community.rate() >= leastRate
                && community.rate() <= Math.min(mostRate, rateLimitOf(community.collections()))
                && community.nearRate() >= LEAST_NEAR_SHARE * community.rate()
                && community.collections().size() <= Convoy.MOST_COLLECTIONS;
    }

    /// Whether it was busy through the last minute, but for one stall. Half of the least rate allows for the
    /// samples' chance.
    private boolean hasLasted(Community community, double[][] past) {
        long quietStretches = Arrays.stream(past)
                .filter(rates -> community.collections().stream()
                                .mapToDouble(id -> rates[id])
                                .sum()
                        < leastRate / 2)
                .count();
        return quietStretches <= 1;
    }

    private void place(PlacementDraft draft, Community community, double[][] past, List<Integer> hosts) {
        List<Integer> loose = community.collections().stream()
                .filter(id -> draft.has(id) && !byCollection.containsKey(id))
                .toList();
        List<Integer> lasting = loose.stream()
                .filter(id -> Arrays.stream(past).skip(past.length / 2).anyMatch(rates -> rates[id] > 0))
                .toList();
        Optional<Gathering> begun = gatherings.stream()
                .filter(each -> community.collections().stream().anyMatch(each.collections::contains))
                .max(comparingLong(each -> community.collections().stream()
                        .filter(each.collections::contains)
                        .count()));
        if (begun.isPresent()) {
            begun.filter(each -> !lasting.isEmpty() && hosts.contains(each.cell) && hasRoom(draft, each, lasting, 0))
                    .ifPresent(each -> join(draft, each, lasting, 0));
        } else if (!loose.isEmpty()) {
            Gathering chosen = chooseFor(draft, loose, community.rate(), hosts);
            if (chosen != null) {
                join(draft, chosen, loose, community.rate());
            }
        }
    }

    /// A leader of its own while there is one, then the least busy leader with room, and then an idle one's place.
    private @Nullable Gathering chooseFor(PlacementDraft draft, List<Integer> ids, double rate, List<Integer> hosts) {
        List<Gathering> fitting = hosts.stream()
                .map(Gathering::new)
                .filter(fresh -> hasRoom(draft, fresh, ids, rate))
                .sorted(comparingInt((Gathering fresh) -> in(fresh.cell).size())
                        .thenComparingDouble(fresh -> rateIn(fresh.cell))
                        .thenComparingInt(
                                fresh -> outside(draft, fresh.cell, ids).size()))
                .toList();
        List<Gathering> idlestFirst = gatherings.stream()
                .filter(each -> hosts.contains(each.cell))
                .sorted(comparingDouble(each -> each.rate))
                .toList();
        for (Gathering fresh : fitting) {
            if (in(fresh.cell).size() < mostIn(draft, fresh.cell)) {
                return fresh;
            }
        }
        for (Gathering each : idlestFirst) {
            if (hasRoom(draft, each, ids, rate)) {
                return each;
            }
        }
        for (Gathering each : idlestFirst) {
            if (each.rate < leastRate / 2 && fitting.stream().anyMatch(fresh -> fresh.cell == each.cell)) {
                dissolve(each);
                return new Gathering(each.cell);
            }
        }
        return null;
    }

    /// A cell that has none, as a new one has, takes one from a cell that has several.
    private void spreadOverCells(PlacementDraft draft, List<Integer> hosts) {
        List<Gathering> crowded = gatherings.stream()
                .filter(each -> hosts.contains(each.cell) && in(each.cell).size() > 1)
                .filter(each -> in(each.cell).stream().allMatch(mate -> mate.rate >= leastRate))
                .sorted(comparingDouble(each -> each.rate))
                .toList();
        List<Integer> empty = hosts.stream().filter(cell -> in(cell).isEmpty()).toList();
        for (Gathering each : empty.isEmpty() ? List.<Gathering>of() : crowded) {
            List<Integer> ids = List.copyOf(each.collections);
            Optional<Gathering> taker = empty.stream()
                    .map(Gathering::new)
                    .filter(fresh -> hasRoom(draft, fresh, ids, each.rate))
                    .findFirst();
            if (taker.isPresent()) {
                if (hysteresis.hasLastedForACopy("gatherings")) {
                    dissolve(each);
                    join(draft, taker.get(), ids, each.rate);
                }
                return;
            }
        }
    }

    private void join(PlacementDraft draft, Gathering gathering, List<Integer> ids, double rate) {
        if (gathering.collections.isEmpty()) {
            gatherings.add(gathering);
            metrics.accept(Metric.GATHERING_FORMED);
        }
        gathering.rate += rate;
        gathering.collections.addAll(ids);
        ids.forEach(id -> byCollection.put(id, gathering));
        outside(draft, gathering.cell, ids).forEach(group -> draft.set(group.boundFor(gathering.cell)));
    }

    private void dissolve(Gathering gathering) {
        gatherings.remove(gathering);
        gathering.collections.forEach(byCollection::remove);
        metrics.accept(Metric.GATHERING_DISSOLVED);
    }

    /// In its convoy, for its leader, and on its cell's disks and heaps.
    private boolean hasRoom(PlacementDraft draft, Gathering gathering, List<Integer> ids, double rate) {
        List<Group> coming = outside(draft, gathering.cell, ids);
        long bytes = coming.stream()
                .mapToLong(group -> draft.disks.bytesOf(group.id()))
                .sum();
        double limit = Math.min(rateLimitOf(ids), rateLimitOf(gathering.collections));
        return gathering.collections.size() + ids.size() <= Convoy.MOST_COLLECTIONS
                && gathering.rate + rate <= Math.min(mostRate(draft, gathering.cell), limit)
                && draft.nodesOf(gathering.cell).stream()
                        .allMatch(node -> draft.hasHeapFor(node, coming.size()) && !draft.disks.isNearlyFull(node))
                && coming.stream().allMatch(group -> draft.bytes.fitsIn(gathering.cell, group))
                && (!draft.bytes.isKnown(gathering.cell)
                        || draft.bytes.ofCell(gathering.cell).plus(bytes).share() <= MOST_DISK_SHARE);
    }

    private static List<Group> outside(PlacementDraft draft, int cell, List<Integer> ids) {
        return ids.stream()
                .map(draft::group)
                .filter(group -> group.cell() != cell)
                .toList();
    }

    private boolean mayHost(PlacementDraft draft, int cell) {
        List<Node> nodes = draft.nodesOf(cell);
        return isOneOfSeveralFives(draft, cell)
                && draft.clusterVersion() >= ClusterVersion.GATHERINGS
                && mostIn(draft, cell) > 0
                && nodes.stream().allMatch(node -> reports.vitals(node.id()).formsConvoys());
    }

    /// Each needs a shard.
    private static int mostIn(PlacementDraft draft, int cell) {
        return Math.min(MOST_IN_A_CELL, draft.groupsOf(cell, Kind.SHARD).size());
    }

    private double mostRate(PlacementDraft draft, int cell) {
        return RATE_OF_A_LOOP * (loopsOf(draft, cell) - 1);
    }

    /// Of its smallest node, since any may come to lead.
    private int loopsOf(PlacementDraft draft, int cell) {
        return draft.nodesOf(cell).stream()
                .mapToInt(node -> Math.max(1, reports.vitals(node.id()).loops()))
                .min()
                .orElse(1);
    }

    private double rateLimitOf(Collection<Integer> ids) {
        return ids.stream()
                .mapToDouble(id -> rateLimits.getOrDefault(id, Double.MAX_VALUE))
                .min()
                .orElse(Double.MAX_VALUE);
    }

    private double rateIn(int cell) {
        return in(cell).stream().mapToDouble(each -> each.rate).sum();
    }
}
