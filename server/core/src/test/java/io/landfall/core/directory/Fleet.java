package io.landfall.core.directory;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Node;
import io.landfall.core.message.ToDirectory;
import io.landfall.core.message.ToDirectory.Report;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.DiskLevel;
import io.landfall.core.model.DiskReport;
import io.landfall.core.model.FullDisks;
import io.landfall.core.model.TrafficSample;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntBiFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/// Reports to a [PlacementScheduler] as a cluster would whose groups take one period for each move. It fails the test
/// if the steward ever changes two members of a group at once, or sends a node too many.
final class Fleet {

    int periodSeconds = 5;

    final Set<Integer> silent = new HashSet<>();
    ToDoubleFunction<Group> load = _ -> 0;
    Runnable afterEachPeriod = () -> {};
    IntUnaryOperator mostGroups = _ -> Integer.MAX_VALUE;
    final Map<Integer, Report.Condition> conditions = new HashMap<>();
    final Map<Integer, Report.Vitals> vitals = new HashMap<>();

    /// Of a group's members that are not silent.
    ToIntBiFunction<Group, List<Integer>> leader = (_, live) -> live.getFirst();

    /// By node, for all the groups that it holds. Null for nodes that report no disk.
    @Nullable
    IntToLongFunction diskBytes;

    ToLongFunction<Group> bytes = _ -> 0;
    int swaps;
    int homeChanges;

    private final Map<Integer, List<Integer>> voters = new HashMap<>();
    private BalancingSettings settings = BalancingSettings.defaults();
    private PlacementScheduler scheduler;
    private final Map<Integer, Lead> leads = new HashMap<>();
    private @Nullable Catalog seen;
    private long nanos;
    private final Set<Group> replaced = new HashSet<>();

    Fleet(Catalog catalog) {
        scheduler = schedule(catalog);
        catalog.groups().forEach(group -> voters.put(group.id(), group.members()));
    }

    private PlacementScheduler schedule(Catalog catalog) {
        return new PlacementScheduler(catalog, leads, settings, nanos, _ -> seen = null, this::keep, _ -> {});
    }

    private void keep(Lead lead) {
        leads.put(lead.cell(), lead);
        seen = null;
    }

    /// With the homes that the nodes go by.
    Catalog catalog() {
        if (seen == null) {
            Catalog recorded = scheduler.catalog();
            List<Group> moved = recorded.groups().stream()
                    .filter(group -> homeOf(group) != group.home())
                    .toList();
            seen = moved.isEmpty()
                    ? recorded
                    : recorded.with(List.of(new Catalog.Homes(
                            moved.stream().map(Group::id).toList(),
                            moved.stream().map(this::homeOf).toList())));
        }
        return seen;
    }

    private int homeOf(Group group) {
        return leads.getOrDefault(group.cell(), Lead.NONE).homeOf(group);
    }

    /// How many events the catalog has.
    int version() {
        return scheduler.catalog().version();
    }

    /// Of the first cell.
    List<Integer> order() {
        return leads.getOrDefault(0, Lead.NONE).order();
    }

    Lead lead(int cell) {
        return leads.getOrDefault(cell, Lead.NONE);
    }

    Map<Integer, Lead> leads() {
        return Map.copyOf(leads);
    }

    /// Of one period's transactions.
    void sample(int node, List<TrafficSample> samples) {
        sample(node, 0, samples);
    }

    void sample(int node, int periodsAgo, List<TrafficSample> samples) {
        int millis = 1000 * periodSeconds;
        scheduler.sampled(node, new ToDirectory.Traffic(periodsAgo * millis, millis, samples));
    }

    void startNewTerm() {
        scheduler = schedule(scheduler.catalog());
    }

    void useLoops(int loops) {
        settings = settings.withLoops(loops);
        startNewTerm();
    }

    void join(String zone, String machine) {
        var _ = new NodeLifecycle(scheduler)
                .join(PlacementTest.node(catalog().nodes().size(), zone, machine));
    }

    void replace(int dead) {
        replace(dead, catalog().nodes().get(dead).zone());
    }

    void replace(int dead, String zone) {
        var _ = ask(replacement(dead, zone));
        // A replacement is given all of its groups at once, which the limit on moves does not cover.
        catalog().groups().stream()
                .filter(group -> group.members().contains(catalog().nodes().size() - 1))
                .forEach(replaced::add);
    }

    ToDirectory.Replace replacement(int dead, String zone) {
        return new ToDirectory.Replace(
                dead,
                PlacementTest.node(catalog().nodes().size(), zone, "new"),
                version(),
                mostGroups.applyAsInt(catalog().nodes().size()));
    }

    ToGateway ask(ToDirectory.Replace request) {
        return new NodeLifecycle(scheduler).replace(request);
    }

    ToGateway drain(int node) {
        return ask(new ToDirectory.Drain(node, false, false, version()));
    }

    ToGateway drainByForce(int node) {
        return ask(new ToDirectory.Drain(node, false, true, version()));
    }

    ToGateway ask(ToDirectory.Drain request) {
        return new NodeLifecycle(scheduler).drain(request);
    }

    boolean isFull() {
        return scheduler.fullFounder("new", _ -> true).isPresent();
    }

    /// Creates collections until the steward finds no room, or there are that many more.
    void createUpTo(int count) {
        for (int i = 0; i < count && !isFull(); i++) {
            assertThat(scheduler.create("new-" + catalog().groups().size(), _ -> true))
                    .isTrue();
            Group made = catalog().groups().getLast();
            voters.put(made.id(), made.members());
        }
    }

    Node.State stateOf(int node) {
        return catalog().nodes().get(node).state();
    }

    long heldBy(int node) {
        return voters.values().stream()
                .filter(members -> members.contains(node))
                .count();
    }

    void prefer(String... zones) {
        scheduler.prefer(List.of(zones));
    }

    void runMinutes(int minutes) {
        runPeriods(minutes * 60 / periodSeconds);
    }

    void runPeriods(int periods) {
        for (int period = 0; period < periods; period++) {
            Catalog before = catalog();
            report();
            follow(before);
            afterEachPeriod.run();
        }
    }

    private void report() {
        Map<Integer, List<Report.Led>> led = new HashMap<>();
        for (Group group : catalog().groups()) {
            List<Integer> now = voters.getOrDefault(group.id(), List.of());
            List<Integer> live =
                    now.stream().filter(node -> !silent.contains(node)).toList();
            if (live.size() > now.size() / 2) {
                led.computeIfAbsent(leader.applyAsInt(group, live), _ -> new ArrayList<>())
                        .add(new Report.Led(group.id(), 1, now, (int) (periodSeconds * load.applyAsDouble(group))));
            }
        }
        int version = version();
        List<Node> nodes = catalog().nodes();
        nanos += SECONDS.toNanos(periodSeconds);
        scheduler.advanceTo(nanos);
        for (Node node : nodes) {
            if (!silent.contains(node.id())) {
                scheduler.reported(
                        node.id(),
                        new Report(
                                version,
                                1000 * periodSeconds,
                                led.getOrDefault(node.id(), List.of()),
                                mostGroups.applyAsInt(node.id()),
                                conditions.getOrDefault(node.id(), Report.Condition.SOUND),
                                vitals.get(node.id()),
                                diskOf(node.id(), led.getOrDefault(node.id(), List.of()))));
            }
        }
    }

    long bytesOn(int node) {
        return catalog().groups().stream()
                .filter(group -> voters.getOrDefault(group.id(), List.of()).contains(node))
                .mapToLong(bytes)
                .sum();
    }

    /// Merging needs a quarter of what the node holds.
    private @Nullable DiskReport diskOf(int node, List<Report.Led> led) {
        if (diskBytes == null) {
            return null;
        }
        long capacity = diskBytes.applyAsLong(node);
        long room = capacity - bytesOn(node) * 5 / 4;
        List<DiskReport.Size> sizes = led.stream()
                .map(one -> new DiskReport.Size(
                        one.group(), bytes.applyAsLong(catalog().groups().get(one.group()))))
                .toList();
        return new DiskReport(
                node,
                room < 0 ? DiskLevel.NEARLY_FULL : DiskLevel.ROOMY,
                room,
                capacity,
                sizes,
                List.of(),
                FullDisks.NONE,
                1);
    }

    private void follow(Catalog before) {
        Map<Integer, Integer> arrivals = new HashMap<>();
        for (Group group : catalog().groups()) {
            List<Integer> now = voters.getOrDefault(group.id(), List.of());
            List<Integer> added =
                    group.members().stream().filter(node -> !now.contains(node)).toList();
            assertThat(added.size()).isLessThanOrEqualTo(1);
            homeChanges += before.groups().get(group.id()).home() == group.home() ? 0 : 1;
            if (!added.isEmpty() && !silent.contains(added.getFirst())) {
                assertThat(Set.copyOf(group.members())).hasSize(5).contains(group.home());
                if (!replaced.contains(group)) {
                    assertThat(arrivals.merge(added.getFirst(), 1, Integer::sum))
                            .isLessThanOrEqualTo(settings.movesPerNode());
                }
                if (now.stream().filter(silent::contains).count() <= now.size() / 2) {
                    voters.put(group.id(), group.members());
                    swaps++;
                }
            }
        }
    }
}
