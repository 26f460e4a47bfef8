package io.landfall.bench.hostile;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/// A client that uses every route at and past every limit, ignores what it is told, and never backs off. It works in
/// collections of its own, on a cluster without security on this machine.
///
/// It deals its abuses out four at a time. Once all have had their turn, it runs them all together.
/// Beside each hand it sends every kind of call, and every field past its limit.
final class HostileClient implements AutoCloseable {
    private static final Duration TURN = Duration.ofSeconds(5);
    private static final int AT_A_TIME = 4;

    /// Keeps a step that fails at once from measuring only how fast this machine opens sockets.
    private static final Duration AFTER_FAILURE = Duration.ofMillis(100);

    private final Target target;
    private final List<Abuse> abuses = new ArrayList<>();
    private final List<Abuse> constant;
    private final Consumer<String> progress;
    private final Thread dealer;

    /// Sets up its collections, whose names begin with the prefix.
    HostileClient(List<String> addresses, String prefix, long seed, Consumer<String> progress) throws IOException {
        this.progress = progress;
        target = new Target(addresses, prefix);
        HttpAbuses http = new HttpAbuses(target);
        http.setUp();
        abuses.addAll(http.all());
        GrpcAbuses grpc = new GrpcAbuses(target);
        abuses.addAll(grpc.all());
        constant = grpc.ofEveryCall();
        dealer = Thread.ofPlatform().daemon().name("hostile").unstarted(() -> deal(new Random(seed)));
    }

    void start() {
        dealer.start();
    }

    /// How often it has had each HTTP status and gRPC code.
    Map<String, Long> answers() {
        return target.answers();
    }

    private void deal(Random random) {
        try {
            while (true) {
                Collections.shuffle(abuses, random);
                for (int first = 0; first < abuses.size(); first += AT_A_TIME) {
                    List<Abuse> hand = abuses.subList(first, Math.min(first + AT_A_TIME, abuses.size()));
                    play(hand, String.join(", ", hand.stream().map(Abuse::name).toList()));
                }
                play(abuses, "everything at once");
            }
        } catch (InterruptedException _) {
            // It has been closed.
        }
    }

    private void play(List<Abuse> hand, String what) throws InterruptedException {
        progress.accept("hostile client: " + what);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (Abuse abuse : Iterables.concat(hand, constant)) {
                    for (int i = 0; i < abuse.threads(); i++) {
                        threads.execute(() -> repeat(abuse, threads));
                    }
                }
                Thread.sleep(TURN);
            } finally {
                threads.shutdownNow();
            }
        }
    }

    private void repeat(Abuse abuse, ExecutorService threads) {
        try {
            while (!threads.isShutdown()) {
                try (Abuse.Held held = new Abuse.Held()) {
                    abuse.step().run(held);
                } catch (IOException _) {
                    target.count("disconnected", 1);
                    Thread.sleep(AFTER_FAILURE);
                }
            }
        } catch (InterruptedException _) {
            // Its turn is over.
        }
    }

    @Override
    public void close() {
        dealer.interrupt();
        try {
            dealer.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
