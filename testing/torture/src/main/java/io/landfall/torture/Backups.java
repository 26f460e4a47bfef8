package io.landfall.torture;

import static io.landfall.torture.Requests.add;
import static io.landfall.torture.Requests.call;
import static io.landfall.torture.Requests.part;
import static io.landfall.torture.Requests.submit;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.ClusterChangesRequest;
import io.landfall.api.ClusterEvent;
import io.landfall.api.CutRequest;
import io.landfall.api.Entry;
import io.landfall.api.Outcome;
import io.landfall.api.SnapshotRequest;
import io.landfall.api.Transaction;
import io.landfall.checker.Conditions;
import io.landfall.checker.Findings;
import io.landfall.checker.History;
import io.landfall.checker.Operation;
import io.landfall.checker.RestoreCheck;
import io.landfall.local.LocalCluster;
import io.landfall.local.LocalSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/// Takes snapshots and cuts, follows the cluster and backs it up, while faults go on and the command keeps being
/// killed. Afterwards it restores a cut from the middle into a second cluster.
final class Backups implements AutoCloseable {
    private static final String BALANCE = "money";
    private static final int TRANSFERS_PER_SECOND = 100;

    private final Run run;
    private final Nodes nodes;
    private final List<String> accounts;
    private final Findings balances;
    private final Crowd readers = new Crowd();
    private final Traffic transfers;
    private volatile boolean closed;

    Backups(Run run, Nodes nodes) {
        this.run = run;
        this.nodes = nodes;
        accounts = run.createCollections("accounts", 3);
        balances = run.promise("balances", "Money that is moved between collections adds up in every snapshot.");
        var _ = new Commands(run, nodes).repeat("backup", "--to", folderOf(nodes));
        transfers = Traffic.start(TRANSFERS_PER_SECOND, run.splitRandom(), this::transfer);
        readers.start(this::takeSnapshots);
        readers.start(this::follow);
        readers.start(this::backUp);
    }

    private static Path folderOf(Nodes nodes) {
        return nodes.cluster().dir().resolve("backup");
    }

    private void transfer(long number, RandomGenerator random) {
        int from = random.nextInt(accounts.size());
        long amount = random.nextInt(1, 1000);
        run.recorder()
                .ask(submit(Transaction.newBuilder()
                        .setId(run.name() + "-transfer-" + number)
                        .setAtomic(true)
                        .addParts(part(accounts.get(from)).addActions(add(BALANCE, -amount)))
                        .addParts(
                                part(accounts.get((from + 1) % accounts.size())).addActions(add(BALANCE, amount)))
                        .build()));
    }

    private void takeSnapshots() {
        SnapshotRequest.Builder request = SnapshotRequest.newBuilder();
        accounts.forEach(
                account -> request.addReadsBuilder().setCollection(account).addKeys(BALANCE));
        for (int taken = 0; !closed; taken++) {
            Operation result = run.recorder().ask(call().setSnapshot(request));
            if (result.heard().hasSnapshot()) {
                List<Entry> found = result.heard().getSnapshot().getReadsList().stream()
                        .map(read -> read.getEntries(0))
                        .toList();
                balances.require(found.stream().mapToLong(Entry::getInt).sum() == 0, "%s showed %s", result, found);
                run.count(
                        "snapshot_counters_patched",
                        found.stream()
                                .filter(entry -> entry.getRevision() == 1L << 62)
                                .count());
            }
            // The checker relates each of these to every transaction.
            if (taken % 20 == 0) {
                run.recorder().ask(call().setCut(CutRequest.newBuilder().addAllCollections(run.collections())));
            }
            Crowd.sleepMillis(50);
        }
    }

    private void follow() {
        var request = ClusterChangesRequest.newBuilder().setWait(Requests.duration(Duration.ofSeconds(1)));
        while (!closed) {
            Answer page = run.recorder().ask(call().setClusterChanges(request)).heard();
            if (page.hasClusterChanges()) {
                request.setCursor(page.getClusterChanges().getCursor());
            } else {
                Crowd.sleepMillis(100);
            }
        }
    }

    private void backUp() {
        RandomGenerator random = run.splitRandom();
        while (!closed) {
            long killAtNanos = run.recorder().nowNanos() + SECONDS.toNanos(random.nextInt(2, 15));
            var _ = new Commands(run, nodes)
                    .runUntil(
                            () -> closed || run.recorder().nowNanos() > killAtNanos,
                            "backup",
                            "--to",
                            folderOf(nodes),
                            "--follow");
        }
    }

    @Override
    public void close() {
        closed = true;
        transfers.close();
        readers.close();
    }

    /// Call once the history has the first cluster's final state.
    static void restoreACut(Run run, Nodes nodes) throws IOException {
        Findings findings =
                run.promise("restored", "A restored cluster is one cut of the history, and no name lands in it twice.");
        Commands.Result last = new Commands(run, nodes).repeat("backup", "--to", folderOf(nodes));
        if (!findings.require(last.succeeded(), "the last backup failed: %s", last.lastLine())) {
            return;
        }
        History history = run.recorder().history().build();
        List<Operation> marks = history.operations().stream()
                .filter(page -> page.heard().getClusterChanges().getEventsList().stream()
                        .anyMatch(ClusterEvent::hasResolved))
                .toList();
        long cut = marks.get(marks.size() * 3 / 4)
                .heard()
                .getClusterChanges()
                .getEventsList()
                .getLast()
                .getResolved();
        nodes.cluster().killAll();
        LocalCluster second = LocalCluster.create(
                nodes.cluster().dir().resolve("restored"),
                LocalSettings.forTests(nodes.all().size()));
        var onInterrupt = new Thread(second::destroy);
        Runtime.getRuntime().addShutdownHook(onInterrupt);
        try {
            second.up();
            try (Run after = new Run(run.plan(), second.addresses(), Conditions.ANY_FAULTS, _ -> {})) {
                Path listed = Files.createFile(second.dir().resolve("undone.jsonl"));
                Commands.Result restore = new Commands(after, new Nodes(after, second))
                        .run("restore", folderOf(nodes), "--cut", cut, "--undone", listed);
                run.note(restore.lastLine());
                if (findings.require(restore.succeeded(), "the restore failed: %s", restore.lastLine())) {
                    new RestoreCheck(
                                    history,
                                    idsIn(listed),
                                    Set.of(),
                                    calls -> answer(after, calls),
                                    findings,
                                    name -> run.count(name, 1))
                            .run(0);
                }
            }
        } finally {
            second.destroy();
            Runtime.getRuntime().removeShutdownHook(onInterrupt);
        }
    }

    private static Set<String> idsIn(Path listed) throws IOException {
        Set<String> ids = new HashSet<>();
        ObjectMapper json = new ObjectMapper();
        for (String line : Files.readAllLines(listed)) {
            ids.add(json.readTree(line).path("id").asText());
        }
        return ids;
    }

    private static List<Answer> answer(Run run, List<Call> calls) {
        int askers = 64;
        Answer[] answers = new Answer[calls.size()];
        Crowd.forEach(IntStream.range(0, askers).boxed().toList(), first -> {
            for (int i = first; i < answers.length; i += askers) {
                int index = i;
                var _ = run.await(() -> {
                    Operation result = run.recorder().ask(call().mergeFrom(calls.get(index)));
                    answers[index] = result.heard();
                    return result.answer() != null
                            && !result.failedWith(Status.Code.UNAVAILABLE)
                            && !result.failedWith(Status.Code.RESOURCE_EXHAUSTED)
                            && result.outcome().getOutcome() != Outcome.Kind.PENDING;
                });
            }
        });
        return List.of(answers);
    }
}
