package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status.Code;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each test begins with a window that is full of calls that never end, and is kept narrow by refusals. */
@Timeout(60)
class WindowTest {
    private static final Duration LONG = Duration.ofHours(1);

    private final ScriptedNode node = new ScriptedNode(call -> ScriptedNode.failure(Code.UNAVAILABLE));
    private final Cluster cluster = new Cluster(List.of(node.address()), Settings.defaults());
    private final BlockingQueue<Attempts> started = new LinkedBlockingQueue<>();
    private final List<Attempts> running = new ArrayList<>();
    private volatile boolean refusing = true;

    @BeforeEach
    void fill() throws InterruptedException {
        refuse();
        for (int i = 0; i < 100; i++) {
            enter(LONG);
        }
        Attempts probe;
        do {
            Thread.sleep(20);
            probe = enter(LONG);
        } while (started.contains(probe));
        started.drainTo(running);
    }

    @AfterEach
    void close() {
        refusing = false;
        cluster.close();
        node.close();
    }

    @Test
    void aCallThatWaitsTooLongIsRefusedWithoutHavingRun() {
        Attempts late = enter(Duration.ofMillis(200));
        assertThat(failure(late)).isEqualTo(Code.RESOURCE_EXHAUSTED);
        assertThat(started).doesNotContain(late);
    }

    @Test
    void everyWaitingCallRunsOnceWhenTheRefusalsEnd() throws InterruptedException {
        List<Attempts> waiting = new ArrayList<>();
        for (int i = 0; i < 50; i++) {
            waiting.add(enter(LONG));
        }
        refusing = false;
        while (!started.containsAll(waiting)) {
            Thread.sleep(20);
        }
        assertThat(started).doesNotHaveDuplicates();
    }

    @Test
    void cancelledCallsGiveUpTheirPlaces() throws InterruptedException {
        Attempts wanted = enter(LONG);
        for (int i = 0; i < 10_000; i++) {
            enter(LONG).result.cancel(false);
        }
        running.forEach(attempts -> attempts.result.cancel(false));
        while (!started.contains(wanted)) {
            Thread.sleep(20);
        }
        assertThat(started).noneMatch(attempts -> attempts.result.isCancelled());
    }

    @Test
    void closingEndsTheCallsThatWait() {
        Attempts waiting = enter(LONG);
        cluster.close();
        assertThat(failure(waiting)).isEqualTo(Code.RESOURCE_EXHAUSTED);
    }

    /** On the client's own threads, so that a busy machine cannot open the window by starving it. */
    private void refuse() {
        if (refusing && !cluster.isClosed()) {
            for (int i = 0; i < 1_000; i++) {
                cluster.window().overloaded();
            }
            cluster.after(1_000_000, this::refuse);
        }
    }

    private Attempts enter(Duration patience) {
        long deadline = System.nanoTime() + patience.toNanos();
        Attempts attempts = new Attempts(new Ledger(cluster), Settings.defaults(), "b", deadline, started::add);
        cluster.window().enter(attempts, deadline);
        return attempts;
    }

    private static Code failure(Attempts attempts) {
        return attempts.result
                .handle((outcome, error) -> error instanceof LandfallException e ? e.code() : Code.OK)
                .join();
    }
}
