package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Action;
import io.landfall.api.Call;
import io.landfall.api.Change;
import io.landfall.api.ChangesRequest;
import io.landfall.api.ChangesResponse;
import io.landfall.api.Entry;
import io.landfall.api.Part;
import io.landfall.api.ReadRequest;
import io.landfall.api.Transaction;
import io.landfall.api.Write;
import io.landfall.simulator.world.World;
import io.landfall.undo.OldValues;
import io.landfall.undo.Refusal;
import io.landfall.undo.Undo;
import io.landfall.undo.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/// An operator undoes transactions through every fault, while rivals write the same keys, and keeps being killed.
/// Afterwards the keys must be as if the undone transactions had never run.
class UndoSimulationTest {
    private static final long FIRST_SEED = Long.getLong("undo.firstSeed", 1);
    private static final int SEEDS = Integer.getInteger("undo.seeds", 24);
    private static final List<String> COLLECTIONS = List.of(Simulation.VISITORS + "a", Simulation.VISITORS + "b");
    private static final List<String> KEYS = List.of("n", "m", "k1", "k2", "k3", "k4");

    private final Map<String, Long> counts = new ConcurrentHashMap<>();

    @Test
    void theKeysEndAsIfWhatWasUndoneHadNeverRun() {
        Map<Long, String> failures = new ConcurrentHashMap<>();
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> {
            Visit visit = new Visit(Simulation.formsConvoys(seed));
            Throwable failure = Simulation.run(seed, null, visit).failure();
            if (failure != null) {
                failures.put(seed, failure + "\n");
            }
        });

        System.out.println(new TreeMap<>(counts));
        assertThat(failures).isEmpty();
        assertThat(counts)
                .containsKeys("Undone", "UndoneEarlier", "Refused", "killed", "retried", "judged", "judged in convoys");
    }

    private void count(String what) {
        counts.merge(what, 1L, Long::sum);
    }

    /// A seed may have several times of faults.
    @SuppressWarnings("NullAway.Init")
    private final class Visit implements Simulation.Visitor {
        private World world;
        private SimulatedCluster cluster;
        private final boolean hasConvoys;
        private final List<Transaction> sent = new ArrayList<>();
        private final Set<String> toldUndone = new HashSet<>();

        Visit(boolean hasConvoys) {
            this.hasConvoys = hasConvoys;
        }

        @Override
        public void spend(World visited, SimulatedCluster nodes, Duration time) {
            world = visited;
            cluster = nodes;
            long end = world.nowNanos() + time.toNanos();
            try {
                SimulatedAccess access = new SimulatedAccess(world, cluster, time.toNanos());
                for (String name : COLLECTIONS) {
                    Call create = Scene.parse("create_collection { name: '" + name + "' }", Call.class);
                    while (!access.call(create.toBuilder()).hasCollection()) {
                        access.sleep(Duration.ofMillis(50));
                    }
                }
                while (world.nowNanos() < end) {
                    undoSome();
                }
                judge(new SimulatedUndoCalls(world, new SimulatedAccess(world, cluster, 10_000_000_000L)));
            } catch (SimulatedAccess.Killed | Refusal _) {
                count("unavailable or pruned");
            }
        }

        private void undoSome() {
            for (int i = 0; i < 3; i++) {
                sendOne();
                world.runFor(Duration.ofNanos(world.nanosBetween(Duration.ofMillis(1), Duration.ofMillis(30))));
            }
            long life = world.nanosBetween(Duration.ofMillis(5), Duration.ofSeconds(world.chance(0.3) ? 3 : 1));
            var calls = new SimulatedUndoCalls(world, new SimulatedAccess(world, cluster, life));
            calls.beforeCall = call -> {
                if (call.getRead().hasTurn()) {
                    count("retried");
                }
                if (world.chance(call.hasSubmit() ? 0.4 : 0.02)) {
                    sendOne();
                    world.runFor(Duration.ofMillis(world.pick(List.of(0, 1, 20))));
                }
            };
            List<String> ids = sent.subList(Math.max(0, sent.size() - 6), sent.size()).stream()
                    .map(Transaction::getId)
                    .filter(_ -> world.chance(0.7))
                    .toList();
            try {
                new Undo(calls, ids, new Undo.Options(OldValues.NONE, true, Duration.ofHours(1))).apply(verdict -> {
                    count(verdict.getClass().getSimpleName());
                    if (!(verdict instanceof Verdict.Refused)) {
                        assertThat(toldUndone.add(verdict.name()) || verdict instanceof Verdict.UndoneEarlier)
                                .isTrue();
                    }
                });
            } catch (SimulatedAccess.Killed _) {
                count("killed");
            }
        }

        /// Nobody waits for it.
        private void sendOne() {
            Transaction.Builder transaction =
                    Transaction.newBuilder().setId("undoable-" + sent.size()).setAtomic(world.chance(0.6));
            // A partial would be repaired by the simulation's clients, which know nothing of this test.
            for (String collection : transaction.getAtomic() ? COLLECTIONS : List.of(world.pick(COLLECTIONS))) {
                String key = world.pick(KEYS);
                long number = world.random().nextInt(1, 1000);
                Action.Builder action = Action.newBuilder();
                if (world.chance(key.length() == 1 ? 0.8 : 0.1)) {
                    action.getAddBuilder().setKey(key).setDelta(number);
                } else if (world.chance(0.3)) {
                    action.getDeleteBuilder().setKey(key);
                } else {
                    action.getPutBuilder().setKey(key).setInt(number);
                }
                transaction.addPartsBuilder().setCollection(collection).addActions(action);
            }
            sent.add(transaction.build());
            if (!cluster.running().isEmpty()) {
                Host host = world.pick(cluster.running());
                Call call = Call.newBuilder().setSubmit(transaction).build();
                var node = host.nodeService();
                host.machine.process().after(0, () -> node.call(List.of(call), _ -> {}));
            }
        }

        private void judge(SimulatedUndoCalls calls) {
            Set<String> undoneAnywhere = new HashSet<>();
            for (String collection : COLLECTIONS) {
                var read = calls.read(ReadRequest.newBuilder()
                        .setCollection(collection)
                        .addAllKeys(KEYS)
                        .build());
                List<Change> order = changes(calls, collection, read.getRevision());
                List<String> undone = order.stream()
                        .map(Change::getTransaction)
                        .filter(id -> id.contains("~undo"))
                        .map(id -> id.substring(0, id.indexOf('~')))
                        .toList();
                assertThat(undone).doesNotHaveDuplicates();
                assertThat(order.stream().map(Change::getTransaction).filter(toldUndone::contains))
                        .isSubsetOf(undone);
                undoneAnywhere.addAll(undone);
                Map<String, Long> expected = new HashMap<>();
                order.stream()
                        .filter(change -> !change.getTransaction().contains("~undo"))
                        .filter(change -> !undone.contains(change.getTransaction()))
                        .forEach(change -> replay(change, collection, expected));
                for (Entry entry : read.getEntriesList()) {
                    assertThat(entry.getInt())
                            .as("%s in %s, after %s", entry.getKey(), collection, order)
                            .isEqualTo(expected.getOrDefault(entry.getKey(), 0L));
                }
            }
            assertThat(undoneAnywhere).containsAll(toldUndone);
            count(hasConvoys ? "judged in convoys" : "judged");
        }

        private List<Change> changes(SimulatedUndoCalls calls, String collection, long through) {
            List<Change> order = new ArrayList<>();
            var request = ChangesRequest.newBuilder()
                    .setCollection(collection)
                    .setCluster("")
                    .setFollowing(true);
            while (request.getAfter() < through) {
                ChangesResponse page = calls.changes(request.build());
                page.getChangesList().stream()
                        .filter(each -> each.getRevision() <= through)
                        .forEach(order::add);
                request.setCluster(page.getCluster())
                        .setAfter(page.getChangesList().getLast().getRevision());
            }
            return order;
        }

        /// By what was sent, and not by what the change shows.
        private void replay(Change change, String collection, Map<String, Long> keys) {
            Transaction transaction =
                    sent.get(Integer.parseInt(change.getTransaction().replace("undoable-", "")));
            for (Part part : transaction.getPartsList()) {
                if (part.getCollection().equals(collection)) {
                    Action action = part.getActions(0);
                    Write write = change.getWrites(0);
                    if (action.hasAdd()) {
                        keys.merge(write.getKey(), action.getAdd().getDelta(), Long::sum);
                    } else {
                        keys.put(write.getKey(), action.getPut().getInt());
                    }
                }
            }
        }
    }
}
