package io.landfall.torture;

import static io.landfall.torture.Requests.committed;
import static io.landfall.torture.Requests.insert;
import static io.landfall.torture.Requests.read;
import static io.landfall.torture.Requests.resolve;
import static io.landfall.torture.Requests.submit;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.landfall.api.Transaction;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.local.ClusterException;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/// Flips bits in the stores of several nodes. Each collection holds a marker, a value that appears nowhere else, by
/// which its rows can be found in a file without knowing the file's format.
final class StoreRot {
    static final String IN_DIFFERENT_GROUPS = "rot_in_different_groups";
    static final String EVERYWHERE = "rot_in_one_group_everywhere";

    /// It sorts into the middle of the workload's keys, so the block that holds it is seldom shared with another group.
    private static final String KEY = "marker";

    private static final int QUESTION_RATE = 300;

    private final Run run;
    private final Nodes nodes;
    private final LocalCluster cluster;
    private final Placement placement;
    private final Recorder recorder;
    private final RandomGenerator random;

    StoreRot(Run run, Nodes nodes, RandomGenerator random) {
        this.run = run;
        this.nodes = nodes;
        this.random = random;
        cluster = nodes.cluster();
        placement = new Placement(run, nodes);
        recorder = run.recorder();
    }

    void writeMarkers() {
        Crowd.forEach(run.collections(), collection -> {
            var attempts = new AtomicInteger();
            if (!run.await(() -> isServed(collection)
                    || committed(recorder.ask(submit(Transaction.newBuilder()
                            .setId(collection + "-marker-" + attempts.incrementAndGet())
                            .addParts(insert(collection, KEY, marker(collection)))
                            .build()))))) {
                throw new ClusterException("cannot write to " + collection);
            }
        });
    }

    /// Three voters of one group each have rot in another collection. Every group keeps a majority of intact members,
    /// so the cluster must heal by itself.
    void rotDifferentGroups() {
        Map<String, List<Integer>> voters = placement.voters();
        List<String> spared = shuffled(run.collections());
        List<Integer> victims =
                shuffled(voters.getOrDefault(spared.getFirst(), List.of())).subList(0, 3);
        nodes.kill(victims);
        for (int node : victims) {
            spared.stream()
                    .filter(collection ->
                            voters.getOrDefault(collection, List.of()).contains(node))
                    .findFirst()
                    .ifPresent(collection -> {
                        spared.remove(collection);
                        rot(node, collection);
                    });
        }
        nodes.restart();
        Crowd.sleepMillis(10_000);
    }

    /// Most or all copies of one collection rot, and then whatever the nodes have rebuilt rots too. The cluster need
    /// not recover. So the clients only ask what they asked before, which the final state can judge.
    void rotOneGroupEverywhere() {
        Findings lastCopy =
                run.promise("last-copy", "What the cluster no longer serves is still in a file on one of its disks.");
        String collection = shuffled(run.collections()).getFirst();
        List<Integer> victims = shuffled(placement.votersOf(collection)).subList(0, Math.min(5, random.nextInt(3, 7)));
        List<Operation> submits = recorder.history().build().operations().stream()
                .filter(operation -> operation.call().hasSubmit() && committed(operation))
                .toList();
        run.note("episode: " + EVERYWHERE);
        run.count("fault_" + EVERYWHERE, 1);
        try (var _ = Traffic.start(QUESTION_RATE, run.splitRandom(), (_, own) -> askAgain(submits, own))) {
            for (int round = 0; round < 2; round++) {
                Crowd.forEach(victims, cluster::kill);
                for (int node : victims) {
                    if (round == 0) {
                        rot(node, collection);
                    } else {
                        rotEveryFile(node);
                    }
                }
                // A node may stop over this, so nobody waits for its answer.
                victims.forEach(cluster::launch);
                Crowd.sleepMillis(15_000);
            }
        }
        Crowd.forEach(
                run.collections(),
                each -> lastCopy.require(isServed(each) || isOnADisk(each), "the marker of %s is gone", each));
        recorder.disconnect();
    }

    private void askAgain(List<Operation> submits, RandomGenerator own) {
        Transaction transaction =
                submits.get(own.nextInt(submits.size())).call().getSubmit();
        recorder.ask(
                switch (own.nextInt(3)) {
                    case 0 -> submit(transaction);
                    case 1 -> resolve(transaction.getId());
                    default -> read(transaction.getParts(0).getCollection(), KEY, RandomParts.counter(own));
                });
    }

    private void rot(int node, String collection) {
        cluster.expectDamage(node);
        int flips = 0;
        for (Path table : tables(node)) {
            int position = content(table).indexOf(marker(collection));
            if (position >= 0) {
                flipBit(table, position);
                flips++;
            }
        }
        run.note("rot in " + flips + " tables of " + collection + " on " + node);
        run.count("rotten_tables", flips);
    }

    private void rotEveryFile(int node) {
        cluster.expectDamage(node);
        run.note("rot in every file of the store on " + node);
        Disks.filesIn(cluster.data(node).resolve("state")).stream()
                .filter(file -> file.toFile().length() > 0)
                .forEach(file -> flipBit(file, file.toFile().length() / 2));
    }

    private boolean isServed(String collection) {
        return recorder.ask(read(collection, KEY)).heard().getRead().getEntriesList().stream()
                .anyMatch(entry -> entry.getText().equals(marker(collection)));
    }

    /// The rot has changed the marker's first character.
    private boolean isOnADisk(String collection) {
        String rest = marker(collection).substring(1);
        return nodes.all().stream()
                .flatMap(node -> Disks.filesIn(cluster.data(node)).stream())
                .anyMatch(file -> content(file).contains(rest));
    }

    private static String marker(String collection) {
        return UUID.nameUUIDFromBytes(collection.getBytes(UTF_8)).toString();
    }

    private List<Path> tables(int node) {
        return Disks.filesIn(cluster.data(node).resolve("state")).stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .toList();
    }

    /// One character for each byte. Empty if the file has gone.
    private static String content(Path file) {
        try {
            return Files.readString(file, ISO_8859_1);
        } catch (IOException _) {
            return "";
        }
    }

    private static void flipBit(Path path, long position) {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(position);
            int old = file.read();
            file.seek(position);
            file.write(old ^ 1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private <T> List<T> shuffled(List<T> all) {
        var order = new ArrayList<>(all);
        Collections.shuffle(order, random);
        return order;
    }
}
