package io.landfall.torture;

import io.landfall.api.Faults;
import io.landfall.api.Faults.Stall.Step;
import io.landfall.torture.TortureNemesis.Fault;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/// Partitions, delays, stalls and changes of leader.
final class NetworkFaults {
    private static final List<Step> STEPS = List.of(
            Step.PEND,
            Step.INQUIRE,
            Step.RESTAGE,
            Step.COMMIT,
            Step.CANCEL,
            Step.PART_REPLY,
            Step.OUTCOME_REPLY,
            Step.LEDGER_WRITE);

    private final Run run;
    private final Nodes nodes;
    private final RandomGenerator random;

    NetworkFaults(Run run, Nodes nodes, RandomGenerator random) {
        this.run = run;
        this.nodes = nodes;
        this.random = random;
    }

    List<Fault> all() {
        return List.of(
                episode("partition", this::partition),
                episode("one_way_partition", this::oneWayPartition),
                episode("ragged_partition", this::raggedPartition),
                episode("delay", this::delay),
                episode("stall", this::stall),
                episode("stall_commits", this::stallCommits),
                new Fault("step_down", () -> nodes.stepDown(some(5))));
    }

    /// Cuts the links for which the test, of sender and receiver, is true.
    static Map<Integer, Faults> cut(List<Integer> all, BiPredicate<Integer, Integer> isCut) {
        return links(all, isCut, () -> Faults.Link.newBuilder().setCut(true));
    }

    static Map<Integer, Faults> isolate(List<Integer> all, List<Integer> side) {
        return cut(all, (from, to) -> side.contains(from) != side.contains(to));
    }

    private Fault episode(String name, Runnable inject) {
        return new Fault(name, () -> {
            inject.run();
            TortureNemesis.letItLast(random);
            nodes.inject(this, "end of " + name, Map.of());
        });
    }

    private void partition() {
        List<Integer> side = some(2);
        nodes.inject(this, "cut off " + side, isolate(nodes.all(), side));
    }

    private void oneWayPartition() {
        List<Integer> side = some(4);
        nodes.inject(
                this,
                "the others do not hear " + side,
                cut(nodes.all(), (from, to) -> side.contains(from) && !side.contains(to)));
    }

    private void raggedPartition() {
        var cuts = new ArrayList<String>();
        Map<Integer, Faults> faults =
                cut(nodes.all(), (from, to) -> random.nextInt(10) < 3 && cuts.add(from + ">" + to));
        nodes.inject(this, "cut " + cuts, faults);
    }

    private void delay() {
        List<Integer> slow = some(5);
        int maxMillis = random.nextBoolean() ? 80 : 1200;
        nodes.inject(
                this,
                "delay what " + slow + " send by up to " + maxMillis + " ms",
                links(
                        nodes.all(),
                        (from, _) -> slow.contains(from),
                        () -> Faults.Link.newBuilder().setDelayMillis(random.nextInt(maxMillis))));
    }

    /// The leaders then change, so that successors meet the work that the stall left half done.
    private void stall() {
        Step step = STEPS.get(random.nextInt(STEPS.size()));
        List<Integer> stalled = some(3);
        nodes.inject(this, "stall " + step, stalled, Nodes.stall(step));
        Crowd.sleepMillis(random.nextInt(200, 1500));
        nodes.stepDown(stalled);
    }

    /// Other parts commit while these wait for a rival, which makes partials.
    private void stallCommits() {
        List<String> collections = random.ints(3, 0, run.collections().size())
                .mapToObj(run.collections()::get)
                .toList();
        nodes.inject(this, "stall COMMIT to " + collections, some(2), Nodes.stall(Step.COMMIT, collections));
    }

    private List<Integer> some(int most) {
        return nodes.shuffled(random).stream().limit(random.nextInt(most) + 1L).toList();
    }

    static Map<Integer, Faults> links(
            List<Integer> all, BiPredicate<Integer, Integer> chosen, Supplier<Faults.Link.Builder> link) {
        var byNode = new HashMap<Integer, Faults>();
        for (int from : all) {
            var faults = Faults.newBuilder();
            all.stream()
                    .filter(to -> to != from && chosen.test(from, to))
                    .forEach(to -> faults.addLinks(link.get().setNode(to)));
            byNode.put(from, faults.build());
        }
        return byNode;
    }
}
