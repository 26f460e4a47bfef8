package io.landfall.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All times are simulated. */
class PacerTest {
    private static final long LINGER = 1_000;

    private record Task(long nanos, Runnable body) {}

    private record Message(long nanos, int items) {}

    private final Queue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::nanos));
    private final List<Message> sent = new ArrayList<>();
    private final SimulatedThread thread = new SimulatedThread();
    private long now;
    private final Pacer pacer = new Pacer(thread, () -> now, this::send);
    private int queued;
    private int wakeUps;
    private Runnable afterNextSend = () -> {};

    @BeforeEach
    void linger() {
        pacer.setLinger(LINGER);
    }

    @AfterEach
    void stopThread() {
        thread.shutdownNow();
    }

    @Test
    void anIdleStreamSendsAtOnceAndSetsNoTimer() {
        for (long time : new long[] {0, LINGER, 5 * LINGER}) {
            queueAt(time);
            runUntil(time);
            assertThat(tasks).isEmpty();
        }
        assertThat(sent).containsExactly(new Message(0, 1), new Message(LINGER, 1), new Message(5 * LINGER, 1));
    }

    @Test
    void aBusyStreamSendsOnceInEachLingerAndIsNotWoken() {
        for (long time = 0; time < 10 * LINGER; time += LINGER / 10) {
            queueAt(time);
        }
        runUntil(20 * LINGER);

        assertThat(sent).hasSize(11).allMatch(message -> message.nanos % LINGER == 0);
        assertThat(sent.stream().mapToInt(Message::items).sum()).isEqualTo(100);
        assertThat(wakeUps).isEqualTo(2);
        assertThat(tasks).isEmpty();
    }

    @Test
    void whatIsQueuedJustAfterTheTimerFoundNothingIsNotLeftBehind() {
        queueAt(0);
        queueAt(1);
        runUntil(LINGER);
        afterNextSend = () -> queueAt(now);
        runUntil(10 * LINGER);

        assertThat(sent).last().isEqualTo(new Message(2 * LINGER, 1));
    }

    @Test
    void aSendThatFailsDoesNotStopLaterOnes() {
        queueAt(0);
        queueAt(1);
        afterNextSend = () -> {
            throw new IllegalStateException();
        };
        assertThatThrownBy(() -> runUntil(LINGER)).isInstanceOf(IllegalStateException.class);
        queueAt(5 * LINGER);
        runUntil(5 * LINGER);

        assertThat(sent).last().isEqualTo(new Message(5 * LINGER, 1));
    }

    @Test
    void stoppingSendsWhatATimerWasKeeping() {
        queueAt(0);
        queueAt(1);
        runUntil(2);
        pacer.stop();

        assertThat(sent).last().isEqualTo(new Message(2, 1));
    }

    private void queueAt(long time) {
        runUntil(time);
        queued++;
        pacer.request();
    }

    private boolean send() {
        int items = queued;
        queued = 0;
        if (items > 0) {
            sent.add(new Message(now, items));
        }
        Runnable next = afterNextSend;
        afterNextSend = () -> {};
        next.run();
        return items > 0;
    }

    private void runUntil(long time) {
        while (!tasks.isEmpty() && tasks.element().nanos <= time) {
            Task task = tasks.remove();
            now = task.nanos;
            task.body.run();
        }
        now = time;
    }

    private final class SimulatedThread extends ScheduledThreadPoolExecutor {
        SimulatedThread() {
            super(0);
        }

        @Override
        public void execute(Runnable task) {
            wakeUps++;
            tasks.add(new Task(now, task));
        }

        @Override
        public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
            tasks.add(new Task(now + unit.toNanos(delay), task));
            return super.schedule(() -> {}, 1, TimeUnit.DAYS);
        }
    }
}
