package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.landfall.api.BackupRequest;
import io.landfall.api.Outcome;
import io.landfall.backup.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A put with a `ttl` and no adds keeps those of the key's expiry, if it leaves the value as it is.
class ExtendedExpiryTest {
    private static final String ADD = "on_expiry { collection: 'b' key: 'lane' delta: 2 }";

    @AutoClose
    private final Scene scene = new Scene("a", "b");

    @Test
    void aReservationThatIsPutAgainGivesItsAmountBackOnceAtItsLastDeadline() {
        hold("reserved 2 of lane", ttl(5) + ADD);
        hold("reserved 2 of lane", ttl(100));
        scene.pass(10);
        scene.cluster.members().forEach(host -> host.machine.crash());
        scene.cluster.members().forEach(Host::start);
        scene.pass(20);
        hold("reserved 2 of lane", ttl(10));
        scene.pass(9);
        assertThat(scene.keys("b")).isEmpty();

        scene.pass(3);
        assertThat(scene.keys("a")).isEmpty();
        assertThat(scene.keys("b")).containsExactly("lane=2");
        scene.pass(100);
        assertThat(scene.keys("b")).containsExactly("lane=2");
    }

    @Test
    void aLongValueThatDiffersOnlyAtItsEndCancelsTheAdds() {
        hold("x".repeat(10_000) + "held", ttl(5) + ADD);
        hold("x".repeat(10_000) + "sold", ttl(5));
        scene.pass(10);

        assertThat(scene.keys("a")).isEmpty();
        assertThat(scene.keys("b")).isEmpty();
    }

    @Test
    void aRestoredExtensionCanBeExtendedAgain(@TempDir Path folder) throws IOException {
        try (BackupScene old = new BackupScene(1);
                BackupScene restored = new BackupScene(2)) {
            old.access.create("a");
            old.access.create("b");
            var _ = old.call("submit { id: 'first' " + part("a", put("hold", 1, ttl(1) + ADD)) + "}");
            var _ = old.call("submit { id: 'second' " + part("a", put("hold", 1, ttl(900))) + "}");
            old.backUp(folder);
            restored.restore(folder, new Target.Latest());
            restored.world.runFor(Duration.ofSeconds(5));
            var _ = restored.call("submit { id: 'third' " + part("a", put("hold", 1, ttl(1))) + "}");
            restored.world.runFor(Duration.ofSeconds(5));

            assertThat(restored.call("read { collection: 'b' keys: 'lane' }")
                            .getRead()
                            .getEntries(0)
                            .getInt())
                    .isEqualTo(2);
        }
    }

    @Test
    void aPutCanDropTheAddsAndLeaveTheValue() {
        hold("held", ttl(5) + ADD);
        hold("held", ttl(5) + "drop_adds: true");
        hold("held", ttl(5));
        scene.pass(10);

        assertThat(scene.keys("a")).isEmpty();
        assertThat(scene.keys("b")).isEmpty();
    }

    @Test
    void anExtensionThatWaitsBehindAConfirmationGivesNothingBack() {
        scene.commit(part("a", put("hold", 1, ttl(5) + ADD)));
        scene.setFaults("stalls { collection: 'a' step: COMMIT }");
        List<String> writes =
                List.of(put("hold", 1, ttl(5)), "actions { delete { key: 'hold' } }", put("hold", 1, ttl(5)));
        for (String write : writes) {
            var _ = scene.startSubmit(part("a", write));
            scene.pass(0.2);
        }
        scene.setFaults("");
        scene.pass(20);

        assertThat(scene.keys("a")).isEmpty();
        assertThat(scene.keys("b")).isEmpty();
    }

    @Test
    void clearingACancelledExpiryOvertakesNoLaterPutOfItsKey() {
        hold("held", ttl(2) + ADD);
        hold("sold", "");
        scene.setFaults("stalls { collection: 'a' step: COMMIT }");
        var late = scene.startSubmit(
                "hold {} " + part("b", put("order", 1, "")) + part("a", put("hold", 1, ttl(60) + ADD)));
        scene.pass(10);
        scene.setFaults("");

        assertThat(late.get().getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        assertThat(scene.count("revoked")).isZero();
    }

    @Test
    void aTransactionOfTheLargestSizeExtendsEachKey() {
        for (String expiry : List.of(ttl(5) + ADD, ttl(10))) {
            scene.commit(part(
                    "a",
                    IntStream.range(0, 5_000)
                            .mapToObj(key -> put("%088d".formatted(key), 1, expiry))
                            .collect(joining())));
        }
        scene.pass(30);

        assertThat(scene.keys("b")).containsExactly("lane=10000");
    }

    /// Each key has a counter of its own. Writes come every 4 s, and deadlines halfway between them.
    @Test
    void anyOrderOfWritesAddsWhatAModelDoesAndLeavesNoRow() {
        Random random = new Random(1);
        List<ModelKey> keys = IntStream.range(100, 400)
                .mapToObj(key -> new ModelKey("k" + key))
                .toList();
        for (int now = 0; now < 40; now += 4) {
            List<String> actions = new ArrayList<>();
            for (ModelKey key : keys) {
                key.lapseIfDue(now);
                actions.add(key.write(now, random));
            }
            scene.commit(part("a", String.join("", actions)));
            scene.pass(4);
        }
        scene.pass(30);
        keys.forEach(key -> key.lapseIfDue(70));

        assertThat(scene.keys("b"))
                .isEqualTo(keys.stream()
                        .filter(key -> key.added > 0)
                        .map(key -> key.name + "=" + key.added)
                        .toList());
        BackupRequest.Builder internalRows = BackupRequest.newBuilder().setRowsFrom(ByteString.fromHex("ff"));
        SimulatedAccess access = new SimulatedAccess(scene.world, scene.cluster, Simulation.PATIENCE.toNanos());
        for (int group : List.of(3, 4)) {
            assertThat(access.step(internalRows.setGroup(group)).getRecords()).isEmpty();
        }
    }

    private static final class ModelKey {
        final String name;
        int value;
        int deadline;
        int owed;
        int added;

        ModelKey(String name) {
            this.name = name;
        }

        void lapseIfDue(int now) {
            if (deadline < now) {
                added += owed;
                owed = 0;
            }
        }

        String write(int now, Random random) {
            int kind = random.nextInt(10);
            int seconds = 2 + 4 * random.nextInt(5);
            if (kind == 0) {
                return "";
            }
            deadline = now + seconds;
            value += kind == 3 ? 1 : 0;
            owed = kind <= 3 ? 0 : kind <= 5 ? 1 + random.nextInt(1000) : owed;
            return switch (kind) {
                case 1 -> "actions { delete { key: '" + name + "' } }";
                case 2 -> put(name, value, "");
                case 4, 5 ->
                    put(
                            name,
                            value,
                            ttl(seconds) + "on_expiry { collection: 'b' key: '%s' delta: %d }".formatted(name, owed));
                default -> put(name, value, ttl(seconds));
            };
        }
    }

    private void hold(String text, String expiry) {
        scene.commit(part("a", "actions { put { key: 'hold' text: '" + text + "' " + expiry + " } }"));
    }

    private static String ttl(int seconds) {
        return "ttl { seconds: " + seconds + " } ";
    }
}
