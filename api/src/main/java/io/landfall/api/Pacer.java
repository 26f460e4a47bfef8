package io.landfall.api;

import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Decides when one end of a session sends what other threads have queued for it. It is shared by the Java client and
 * the node, and is of no use to applications.
 *
 * <p>Messages are at least a <i>linger</i> apart, so a busy stream fills them, and the first after a pause leaves at
 * once. While the stream is busy a timer sends each message, so the threads that queue work wake nobody.
 */
public final class Pacer {
    private final ScheduledExecutorService thread;
    private final LongSupplier clock;
    private final BooleanSupplier send;
    private final Runnable onRequest = this::onRequest;
    private final Runnable onTimer = this::onTimer;

    /** Set while the thread is sure to call {@link #send} again. It is cleared before that call, and never after. */
    private final AtomicBoolean due = new AtomicBoolean();

    private long lingerNanos;
    private long lastSentNanos;
    private boolean sentAny;

    /** @param send runs on the thread, sends all that is queued, and says whether there was anything */
    public Pacer(ScheduledExecutorService thread, LongSupplier clock, BooleanSupplier send) {
        this.thread = thread;
        this.clock = clock;
        this.send = send;
    }

    /**
     * Any thread may call, after it has queued something.
     *
     * @throws RejectedExecutionException if the thread has stopped
     */
    public void request() {
        if (!due.get() && due.compareAndSet(false, true)) {
            try {
                thread.execute(onRequest);
            } catch (RejectedExecutionException stopped) {
                due.set(false);
                throw stopped;
            }
        }
    }

    /** Call on the thread. It applies from the next message on. */
    public void setLinger(long nanos) {
        lingerNanos = nanos;
    }

    /** Call on the thread before that stops, since it then drops its timers. */
    public void stop() {
        lingerNanos = 0;
        sendAndRest();
    }

    private void onRequest() {
        long early = sentAny ? lastSentNanos + lingerNanos - clock.getAsLong() : 0;
        if (early > 0) {
            sendAfter(early);
        } else {
            sendAndRest();
        }
    }

    private void onTimer() {
        boolean busy = false;
        try {
            busy = lingerNanos > 0 && sendNow();
        } finally {
            // Also after a failure, or nothing would ever be sent again.
            if (busy) {
                sendAfter(lastSentNanos + lingerNanos - clock.getAsLong());
            } else {
                sendAndRest();
            }
        }
    }

    private void sendAndRest() {
        due.set(false);
        sendNow();
    }

    private boolean sendNow() {
        long now = clock.getAsLong();
        boolean sent = send.getAsBoolean();
        if (sent) {
            sentAny = true;
            lastSentNanos = now;
        }
        return sent;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void sendAfter(long nanos) {
        thread.schedule(onTimer, nanos, TimeUnit.NANOSECONDS);
    }
}
