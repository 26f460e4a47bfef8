package io.landfall.torture;

import static io.landfall.torture.Requests.call;
import static io.landfall.torture.Requests.committed;
import static io.landfall.torture.Requests.duration;
import static io.landfall.torture.Requests.insert;
import static io.landfall.torture.Requests.read;
import static io.landfall.torture.Requests.submit;

import io.landfall.api.Answer;
import io.landfall.api.Faults;
import io.landfall.api.NodeStatus;
import io.landfall.api.ScanRequest;
import io.landfall.api.Transaction;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/// Has thousands of atomic transactions answered as committed, and keeps their COMMITs from every collection while
/// rivals and readers go for their keys. After longer than any default hold, it kills their coordinator.
final class AtomicOutage {
    private static final String SHARD = "ledger/0";
    private static final int STAGED = 5000;
    private static final int RATE = 3000;
    private static final int MAX_IN_FLIGHT = 600;
    private static final int RIVAL_RATE = 100;

    /// A rival whose own hold was revoked waits 31 s at most.
    private static final Duration OUTAGE = Duration.ofSeconds(35);

    private final Run run;
    private final Nodes nodes;
    private final Recorder recorder;
    private final Findings findings;
    private final List<String> stalled;
    private final AtomicLong readersTold = new AtomicLong();
    private final AtomicLong writersTold = new AtomicLong();

    AtomicOutage(Run run, Nodes nodes) {
        this.run = run;
        this.nodes = nodes;
        recorder = run.recorder();
        findings = run.promise(
                "atomic-outlasts",
                "Atomic commits keep their keys however long a fault lasts, say so, and then end by themselves.");
        stalled = run.createCollections("stalled", 6);
    }

    void play() {
        Faults commits = Nodes.stall(Faults.Stall.Step.COMMIT, stalled);
        nodes.inject(this, "stall COMMIT", nodes.all(), commits);
        List<Transaction> answered = book(STAGED * CoordinatorCrash.LEDGER_SHARDS * 11 / 10);
        try (var _ = Traffic.start(
                RIVAL_RATE,
                run.splitRandom(),
                (number, random) -> goFor(answered.get(random.nextInt(answered.size())), number))) {
            Crowd.sleep(OUTAGE);
            findings.require(
                    run.await(() -> readersTold.get() > 0 && writersTold.get() > 0),
                    "nobody was told what it waited for");
            int coordinator = run.awaitLeader(SHARD, -1);
            nodes.inject(this, "keep stalling COMMIT", List.of(coordinator), commits);
            var _ = run.await(() -> run.watch().statuses().stream()
                    .allMatch(status ->
                            status.getSelf().getId() == coordinator || status.getOpenTransactions() < STAGED / 10));
            killAndWatch(coordinator);
        }
        run.count("atomic_readers_told", readersTold.get());
        run.count("atomic_writers_told", writersTold.get());
    }

    private List<Transaction> book(int count) {
        var answered = new ConcurrentLinkedQueue<Transaction>();
        var room = new Semaphore(MAX_IN_FLIGHT);
        try (var _ = Traffic.start(RATE, run.splitRandom(), (number, random) -> {
            if (answered.size() < count && room.tryAcquire()) {
                Transaction booking = booking(run.name() + "-atomic-" + number, random);
                if (committed(recorder.ask(submit(booking)))) {
                    answered.add(booking);
                }
                room.release();
            }
        })) {
            findings.require(run.await(() -> answered.size() >= count), "too few were answered without a COMMIT");
        }
        return List.copyOf(answered);
    }

    private Transaction booking(String id, RandomGenerator random) {
        var transaction = Transaction.newBuilder().setId(id).setAtomic(true);
        random.ints(0, stalled.size())
                .distinct()
                .limit(2)
                .forEach(index -> transaction.addParts(insert(stalled.get(index), "order/" + id, "booked")));
        return transaction.build();
    }

    private void goFor(Transaction target, long number) {
        String collection = target.getParts(0).getCollection();
        String key = "order/" + target.getId();
        Operation result = recorder.ask(
                number % 2 == 0
                        ? read(collection, key)
                        : submit(Transaction.newBuilder()
                                .setId(run.name() + "-rival-" + number)
                                .setAtomic(number % 4 == 1)
                                .setTimeout(duration(Duration.ofSeconds(1)))
                                .addParts(insert(collection, key, "taken"))
                                .build()));
        Answer answer = result.heard();
        readersTold.addAndGet(answer.getFailure().getLocked().getTransaction().equals(target.getId()) ? 1 : 0);
        writersTold.addAndGet(answer.getOutcome().getLocked().getTransaction().equals(target.getId()) ? 1 : 0);
    }

    /// A scan is answered only once every atomic part that was staged in its range has ended, and gives them no help.
    private void killAndWatch(int coordinator) {
        long held = nodes.cluster()
                .status(coordinator)
                .map(NodeStatus::getOpenTransactions)
                .orElse(0L);
        findings.require(held >= STAGED, "the coordinator held only %s transactions", held);
        int survivor = nodes.all().stream()
                .filter(node -> node != coordinator)
                .findFirst()
                .orElseThrow();
        long goneNanos = recorder.nowNanos();
        nodes.kill(List.of(coordinator));
        var lastNanos = new AtomicLong(goneNanos);
        var scanned = new AtomicLong();
        Crowd.forEach(stalled, collection -> {
            var scan = call().setScan(
                            ScanRequest.newBuilder().setCollection(collection).setLimit(1));
            scanned.addAndGet(
                    run.await(() -> recorder.ask(survivor, scan).heard().hasScan()) ? 1 : 0);
            lastNanos.accumulateAndGet(recorder.nowNanos(), Math::max);
        });
        findings.require(scanned.get() == stalled.size(), "keys stay locked");
        long millis = Duration.ofNanos(lastNanos.get() - goneNanos).toMillis();
        run.count("atomic_stranded", held);
        run.count("atomic_until_last_commit_ms", millis);
        run.note(held + " atomic transactions had ended after " + millis + " ms");
    }
}
