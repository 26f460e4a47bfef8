package io.landfall.torture;

import static io.landfall.torture.Requests.call;

import io.landfall.api.CreateCollectionRequest;
import io.landfall.checker.Conditions;
import io.landfall.checker.Findings;
import io.landfall.checker.Report;
import io.landfall.checker.Verdict;
import io.landfall.local.ClusterException;
import io.landfall.local.Poll;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// One torture: its history, and what it finds beside the history.
final class Run implements AutoCloseable {

    private final String name = "t" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
    private final TorturePlan plan;
    private final Consumer<String> progress;
    private final SplittableRandom random;
    private final Watch watch = new Watch();
    private final Recorder recorder;
    private final List<String> collections = new CopyOnWriteArrayList<>();
    private final List<Findings> findings = new ArrayList<>();
    private final List<Verdict> verdicts = new ArrayList<>();
    private final Map<String, Long> figures = new TreeMap<>();

    Run(TorturePlan plan, List<String> addresses, Conditions conditions, Consumer<String> progress) {
        this.plan = plan;
        this.progress = progress;
        random = new SplittableRandom(plan.seed());
        recorder = new Recorder(conditions);
        connectTo(addresses);
    }

    /// Says which nodes are the cluster from now on.
    void connectTo(List<String> addresses) {
        watch.follow(addresses);
        Map<Integer, String> byId = watch.addressesById();
        if (byId.size() < addresses.size()) {
            throw new ClusterException("of " + addresses + ", only " + byId.values() + " answer as members");
        }
        recorder.connectTo(byId);
    }

    /// Begins every collection's name and every ID, so that runs can share a cluster.
    String name() {
        return name;
    }

    TorturePlan plan() {
        return plan;
    }

    Recorder recorder() {
        return recorder;
    }

    Watch watch() {
        return watch;
    }

    synchronized SplittableRandom splitRandom() {
        return random.split();
    }

    List<String> collections() {
        return collections;
    }

    List<String> createCollections(String kind, int count) {
        List<String> names = IntStream.range(0, count)
                .mapToObj(i -> name + "-" + kind + "-" + i)
                .toList();
        Crowd.forEach(names, each -> {
            var create = call().setCreateCollection(
                            CreateCollectionRequest.newBuilder().setName(each));
            if (!await(() -> recorder.ask(create).heard().hasCollection())) {
                throw new ClusterException("cannot create the collection " + each + ": " + watch.describe());
            }
        });
        collections.addAll(names);
        return names;
    }

    /// Whether something that must happen did so within the plan's patience.
    boolean await(BooleanSupplier condition) {
        return Poll.until(plan.patience(), condition);
    }

    /// Waits until a node other than `except` leads the group.
    int awaitLeader(String group, int except) {
        var found = new ArrayList<Integer>();
        if (!await(() -> watch.leaderOf(group)
                .filter(node -> node != except)
                .map(found::add)
                .isPresent())) {
            throw new ClusterException(group + " has no leader: " + watch.describe());
        }
        return found.getFirst();
    }

    void note(String text) {
        long nanos = recorder.nowNanos();
        recorder.history().note(nanos, text);
        progress.accept("%6.1f s  %s".formatted(nanos / 1e9, text));
    }

    /// Adds a verdict to the report.
    synchronized Findings promise(String promise, String claim) {
        findings.add(new Findings(promise, claim));
        return findings.getLast();
    }

    synchronized void add(Verdict verdict) {
        verdicts.add(verdict);
    }

    synchronized void count(String figure, long amount) {
        figures.merge(figure, amount, Long::sum);
    }

    synchronized Report report() {
        return new Report(
                Stream.concat(findings.stream().map(Findings::verdict), verdicts.stream())
                        .toList(),
                new TreeMap<>(figures));
    }

    @Override
    public void close() {
        recorder.disconnect();
        watch.close();
    }
}
