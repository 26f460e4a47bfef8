package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.local.FreePorts;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/// Backups in a real object store, through the commands.
class ObjectStoreTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(5, settings -> settings.withLedgerShards(2));

    private static final String KEY = "c2VjcmV0LWtleS1vZi10aGUtdGVzdC1iYWNrdXBzLiE=";

    private final Path temp;
    private final ObjectStore store;
    private final Map<String, String> environment = new HashMap<>(ObjectStore.CREDENTIALS);

    ObjectStoreTest(@TempDir Path temp) throws IOException {
        this.temp = temp;
        store = new ObjectStore(temp.resolve("store"));
        Files.writeString(temp.resolve("key"), KEY + "\n");
        environment.put("LANDFALL_NODE_JAVA_OPTS", Command.SMALL_JVM);
    }

    @AfterEach
    void stop() throws IOException {
        store.close();
    }

    @Test
    void aFollowerOutlastsTheStoresDeathAndPausesAndRotatesWithoutLosingAWrite() throws IOException {
        String url = "s3://backups/prod";
        List<String> accounts = CLUSTER.newCollections("accounts", 2);
        AtomicBoolean stopped = new AtomicBoolean();
        CompletableFuture<Integer> transfers =
                CompletableFuture.supplyAsync(() -> transferUntil(stopped, accounts), Thread::startVirtualThread);
        try (Command follower = follow(url, "--full-every", "3s", "--keep", "3s")) {
            awaitACutFromNow(follower);
            for (int round = 0; round < 2; round++) {
                rest(ThreadLocalRandom.current().nextInt(3000));
                store.kill();
                long killedMillis = System.currentTimeMillis();
                rest(3000);
                assertThat(backedUpMillis())
                        .as("the store has confirmed no more")
                        .isLessThanOrEqualTo(killedMillis);
                store.restart();
                awaitACutFromNow(follower);

                store.signal("STOP");
                rest(ThreadLocalRandom.current().nextInt(500, 3000));
                store.signal("CONT");
                CLUSTER.nodes().kill(round + 1);
                awaitACutFromNow(follower);
                CLUSTER.nodes().start(round + 1);
            }
            Await.until(
                    "a chain is deleted", () -> isAlive(follower).errorsSoFar().contains("Deleted full-000001"));
            stopped.set(true);
            var _ = transfers.join();
            awaitACutFromNow(follower);
            follower.process().destroyForcibly().onExit().join();
            assertThat(follower.transcript()).doesNotContain(KEY, ObjectStore.SECRET);
        } finally {
            stopped.set(true);
        }
        run("backup", "verify", url).succeeded();
        assertThat(run("backup", "list", url).succeeded().out()).doesNotContain("full-000001");

        Path dir = temp.resolve("restored");
        try {
            run("cluster", "up", "--dir", dir, "--base-port", FreePorts.base(), "--restore", url)
                    .succeeded();
            try (LocalCluster nodes = LocalCluster.open(dir);
                    Landfall restored = Landfall.connect(nodes.addresses()).withDeadline(Await.LIMIT)) {
                assertThat(accounts)
                        .map(account -> restored.read(account, "balance").getInt())
                        .containsExactly((long) -transfers.join(), (long) transfers.join());
            }
        } finally {
            if (LocalCluster.exists(dir)) {
                NodeLogs.collectAndDestroy(LocalCluster.open(dir));
            }
        }
    }

    @Test
    void aFollowerMakesWayForAnotherBackupAndThenGoesOn() {
        String url = "s3://backups/my 100%/a+b&c?d#e%2F<f>";
        try (Command follower = follow(url)) {
            Await.until("it follows", () -> isAlive(follower).outputSoFar().contains("Backed up and verified"));
            Command.Result full = run("backup", "--to", url, "--full", "--cluster", CLUSTER.addresses());
            // If it stalls, the follower takes its chain over.
            assertThat(full.exit() == 0 || full.error().contains("another backup is writing"))
                    .as(full.err())
                    .isTrue();
            Await.until("it goes on", () -> isAlive(follower).outputSoFar().contains(url + "/full-000002"));
        }
        assertThat(run("backup", "verify", url).succeeded().out()).contains("full-000001", "full-000002");
    }

    @Test
    void eachMistakeIsRefusedInWords() throws IOException {
        String url = "s3://backups/prod";
        assertThat(run("backup", "list", url).error()).contains("holds no backup");
        assertThat(run("backup", "list", "s3://elsewhere/prod").error()).contains("NoSuchBucket");
        assertThat(run("backup", "list", temp).error()).contains("a folder is not encrypted");
        assertThat(landfall("backup", "list", url, "--endpoint", store.endpoint())
                        .error())
                .contains("give --key-file");
        for (int i = 0; i < 2; i++) {
            run("backup", "--to", url, "--cluster", CLUSTER.addresses()).succeeded();
        }

        environment.put("AWS_SECRET_ACCESS_KEY", "hidden");
        assertThat(run("backup", "list", url).error()).contains("403").doesNotContain("hidden");
        environment.putAll(ObjectStore.CREDENTIALS);

        Files.writeString(temp.resolve("key"), KEY.replace('2', '3'));
        assertThat(run("backup", "verify", url).error()).contains("another key");
        Files.writeString(temp.resolve("key"), KEY);

        String second = "prod/full-000001/9999999998";
        Path copy = temp.resolve("object");
        store.curl(second, "-o", copy.toString()).succeeded();
        byte[] bytes = Files.readAllBytes(copy);
        bytes[bytes.length / 2] ^= 1;
        store.curl(second, "-T", Files.write(copy, bytes).toString()).succeeded();
        assertThat(run("restore", url, "--cluster", CLUSTER.addresses()).error())
                .contains(second + " has been changed");
        store.curl(second, "-X", "DELETE").succeeded();
        assertThat(run("backup", "verify", url).error()).contains(second + " is missing");

        store.kill();
        assertThat(run("backup", "--to", url, "--deadline", "1s", "--cluster", CLUSTER.addresses())
                        .error())
                .contains("the store does not answer");
        store.restart();
    }

    /// Returns how many have committed.
    private static int transferUntil(AtomicBoolean stopped, List<String> accounts) {
        int committed = 0;
        for (int i = 0; !stopped.get(); i++) {
            Outcome outcome = CLUSTER.client().transact(accounts.getFirst() + "-" + i, tx -> {
                tx.add(accounts.getFirst(), "balance", -1);
                tx.add(accounts.getLast(), "balance", 1);
            });
            committed += outcome instanceof Outcome.Committed ? 1 : 0;
            rest(20);
        }
        return committed;
    }

    private static void awaitACutFromNow(Command follower) {
        long nowMillis = Instant.now().plusSeconds(1).toEpochMilli();
        Await.until("the backup catches up", () -> {
            var _ = isAlive(follower);
            return backedUpMillis() > nowMillis;
        });
    }

    private static long backedUpMillis() {
        return CLUSTER.statuses()
                .mapToLong(status -> status.getBackedUpMillis())
                .max()
                .orElse(0);
    }

    private static Command isAlive(Command command) {
        assertThat(command.process().isAlive()).as(command::transcript).isTrue();
        return command;
    }

    private static void rest(int millis) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(millis));
    }

    private Command follow(String url, Object... options) {
        Stream<Object> words = Stream.of("backup", "--to", url, "--follow", "--cluster", CLUSTER.addresses());
        return start(Stream.concat(words, Stream.of(options)).toArray());
    }

    private Command.Result run(Object... words) {
        try (Command command = start(words)) {
            return command.finish();
        }
    }

    private Command start(Object... words) {
        return new Command(
                environment,
                Stream.of(
                                Stream.of(Command.LANDFALL),
                                Stream.of(words),
                                Stream.of("--endpoint", store.endpoint(), "--key-file", temp.resolve("key")))
                        .flatMap(some -> some.map(String::valueOf))
                        .toList());
    }
}
