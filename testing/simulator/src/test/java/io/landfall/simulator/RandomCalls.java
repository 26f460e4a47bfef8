package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.simulator.RestoreModel.Attempt;
import io.landfall.simulator.RestoreModel.Notes;
import io.landfall.simulator.RestoreModel.Order;
import io.landfall.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/// An application and an operator who use every feature at random, and keep a [RestoreModel] of it.
final class RandomCalls {
    static final int LONGEST_SHORT_HOLD_SECONDS = 12;

    private final BackupScene scene;
    private final World world;
    private final RestoreModel model;
    private final List<String> collections = new ArrayList<>();
    private boolean isFinalized;

    RandomCalls(BackupScene scene, RestoreModel model) {
        this.scene = scene;
        this.model = model;
        world = scene.world;
        isFinalized = scene.access.describe().getClusterVersion() == ClusterVersion.HIGHEST;
        scene.liveCollections().stream()
                .filter(name -> name.startsWith("plain"))
                .forEach(collections::add);
        createCollection();
    }

    void makeOne() {
        world.<Runnable>pick(List.of(
                        () -> submit(newName()),
                        () -> submit(anyId()),
                        () -> submit(anyId()),
                        () -> resolve(anyId()),
                        this::race,
                        this::decline,
                        this::landAgain,
                        this::strandOrClose,
                        this::strandOrClose,
                        this::createCollection,
                        this::retain,
                        this::finalizeOrRemove,
                        () -> scene.pass(world.pick(List.of(1, 5, 30)))))
                .run();
    }

    private String fresh(String prefix) {
        return prefix + Long.toHexString(world.random().nextLong(1L << 32));
    }

    private void createCollection() {
        create(fresh("plain"));
    }

    private void create(String collection) {
        collections.add(collection);
        scene.access.create(collection);
        model.record(Order.CREATE, collection);
    }

    private void finalizeOrRemove() {
        String collection = world.pick(collections);
        if (!isFinalized) {
            scene.finalizeUpgrade();
            isFinalized = true;
        } else if (world.chance(0.5)) {
            scene.erase(collection, "note/");
            model.record(Order.ERASE_NOTES, collection);
        } else {
            Answer answer = scene.call("drop_collection { name: '%s' }".formatted(collection));
            assertThat(answer.hasCollection()).as("%s", answer).isTrue();
            model.record(Order.DROP, collection);
            collections.remove(collection);
            create(world.chance(0.5) ? collection : fresh("plain"));
        }
    }

    private void retain() {
        int outcomes = world.pick(List.of(0, 0, 20, 90));
        model.namesExpire |= outcomes > 0;
        boolean prefixedNames = isFinalized && outcomes > 0 && world.chance(0.3);
        model.prefixedNamesExpire |= prefixedNames;
        scene.retain("outcomes { seconds: %d } feed { seconds: %d } changes { seconds: %d } prefixed_names: %s"
                .formatted(outcomes, world.pick(List.of(20, 86_400)), world.pick(List.of(0, 0, 20)), prefixedNames));
    }

    private String newName() {
        long millis = scene.cluster.host(0).machine.process().wallMicros() / 1000;
        return world.chance(0.4)
                ? world.pick(List.of("", "", "order-"))
                        + new UUID(
                                millis << 16 | 0x7000,
                                Long.MIN_VALUE | world.random().nextLong(1L << 48))
                : fresh("name");
    }

    private String anyName() {
        List<String> used = model.attempts().stream()
                .filter(each -> each.collection().startsWith("plain"))
                .map(Attempt::name)
                .filter(name -> !name.contains("~"))
                .toList();
        return used.isEmpty() || world.chance(0.3) ? newName() : world.pick(used);
    }

    private String anyId() {
        return anyAttemptOf(anyName());
    }

    private String anyAttemptOf(String name) {
        return name + world.pick(List.of("", "~2", "~3", "~4"));
    }

    private Attempt attempt(String id) {
        Notes notes =
                world.pick(List.of(Notes.PUTS, Notes.PUTS, Notes.LEAVES, isFinalized ? Notes.CLEARS : Notes.LEAVES));
        return new Attempt(id, world.pick(collections), world.chance(0.3), notes);
    }

    private String callFor(Attempt attempt) {
        int seconds = attempt.holdsForGood() ? 86_400 : 1 + world.random().nextInt(LONGEST_SHORT_HOLD_SECONDS);
        String reserve = "actions { add { key: 'free' delta: -1 } }"
                + Scene.put(
                        "hold/" + attempt.id(),
                        1,
                        "ttl { seconds: " + seconds + " } on_expiry { key: 'free' delta: 1 }");
        String actions =
                "actions { add { key: 'n' delta: 1 } }" + (attempt.holdsForGood() || world.chance(0.5) ? reserve : "");
        actions += switch (attempt.notes()) {
            case LEAVES -> "";
            case PUTS -> Scene.put("note/" + attempt.id(), 1, "");
            case CLEARS -> "delete_ranges { prefix: 'note/' }";
        };
        return "submit { id: '%s' atomic: %s %s }"
                .formatted(attempt.id(), world.chance(0.3), Scene.part(attempt.collection(), actions));
    }

    private void submit(String id) {
        if (model.knows(id)) {
            return;
        }
        Attempt attempt = attempt(id);
        Set<Reason> obstacles = model.obstaclesTo(attempt);
        Answer answer = scene.call(callFor(attempt));
        if (record(attempt, answer)) {
            Outcome told = answer.getOutcome();
            assertThat(told.getOutcome() == Outcome.Kind.COMMITTED ? Set.<Reason>of() : Set.of(told.getReason()))
                    .as("%s", answer)
                    .isEqualTo(obstacles);
        }
    }

    /// False if the name has expired.
    private boolean record(Attempt attempt, Answer answer) {
        if (model.hasExpired(attempt.id(), answer)) {
            return false;
        }
        assertThat(answer.hasOutcome()).as("%s", answer).isTrue();
        model.record(attempt, answer.getOutcome());
        return true;
    }

    private void resolve(String id) {
        if (!model.knows(id)) {
            record(attempt(id), scene.call("resolve { id: '%s' }".formatted(id)));
        }
    }

    private void race() {
        String name = newName();
        List<Attempt> rivals = List.of(attempt(name), attempt(name + "~2"), attempt(name + "~3"));
        for (Attempt rival : rivals) {
            Call call = Scene.parse(callFor(rival), Call.class);
            Host host = world.pick(scene.cluster.running());
            host.machine
                    .process()
                    .after(
                            world.random().nextLong(2_000_000),
                            () -> host.nodeService().call(List.of(call), _ -> {}));
        }
        scene.pass(1);
        rivals.forEach(rival -> record(rival, scene.call("resolve { id: '%s' }".formatted(rival.id()))));
    }

    /// An attempt that is never sent shows the decline.
    private void decline() {
        String name = anyName();
        if (model.obstaclesTo(name).isEmpty()) {
            scene.call("decline { name: '%s' why { note: 'no' } }".formatted(name));
            record(attempt(name + "~99"), scene.call("lookup { id: '%s~99' }".formatted(name)));
        }
    }

    private void landAgain() {
        List<Attempt> undone = model.undone().stream()
                .filter(each -> !each.id().contains("~repair")
                        && model.obstaclesTo(each.name()).isEmpty())
                .toList();
        if (undone.isEmpty()) {
            return;
        }
        String id = world.pick(undone).id();
        Answer answer = scene.call("lookup { id: '%s' }".formatted(id));
        if (!model.hasExpired(id, answer)) {
            String next = answer.getOutcome().getFate().getNextId();
            assertThat(answer.getOutcome().getRetryable() || model.knows(next))
                    .as("%s", answer)
                    .isFalse();
            submit(next);
        }
    }

    private void strandOrClose() {
        if (model.partials().isEmpty() || world.chance(0.3)) {
            Attempt booking = new Attempt(fresh("booking"), "invoices");
            Attempt rival = new Attempt(fresh("rival"), fresh("capacity"));
            scene.strand(booking.id(), rival.id(), rival.collection());
            List.of(booking, rival).forEach(each -> model.record(each, scene.lookUp(each.id())));
            return;
        }
        String partial = world.pick(model.partials());
        if (model.isClosed(partial) || world.chance(0.5)) {
            submit(anyAttemptOf(partial + "~repair"));
        } else {
            assertThat(scene.call("acknowledge { id: '%s' note: 'by hand' }".formatted(partial))
                            .hasFailure())
                    .isFalse();
            model.acknowledge(partial);
        }
    }
}
