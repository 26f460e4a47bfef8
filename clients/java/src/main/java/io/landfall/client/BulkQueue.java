package io.landfall.client;

import io.landfall.api.Call;
import io.landfall.api.Part;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends large calls a few at a time, in order, so that a whole import can be handed to the client at once. A node runs
 * only a few of a client's large calls together, and more would wait there, be refused, and be sent again.
 *
 * <p>A call's deadline is put off for as long as those ahead of it keep getting answers. So the length of an import
 * makes none of it time out, and a cluster that stops answering still fails all of it in the usual time.
 */
final class BulkQueue {
    /** These follow how a node measures a call, and what it counts as bulk. */
    private static final int KEY_BYTES = 400;

    private static final long BULK_BYTES = 128 << 10;

    /** Eight of the largest transactions, which keeps every node of a small cluster busy. */
    private static final long WINDOW_BYTES = 32 << 20;

    private record Waiter(Exchange exchange, long bytes, long deadline, long patienceNanos) {}

    private final Cluster cluster;
    /** By number. A timer holds only that, or it would keep a call in memory long after its answer. */
    private final Map<Long, Waiter> waiting = new LinkedHashMap<>();

    /** Those that have been started, in order. */
    private final List<Waiter> running = new ArrayList<>();

    private long lastNumber;
    private long runningBytes;
    private long lastAnswerNanos = System.nanoTime();

    BulkQueue(Cluster cluster) {
        this.cluster = cluster;
    }

    static boolean isBulk(Exchange exchange) {
        return bytesOf(exchange) > BULK_BYTES;
    }

    private static long bytesOf(Exchange exchange) {
        Call call = exchange.call();
        if (call.hasRead()) {
            return 2L * call.getRead().getSerializedSize()
                    + (long) KEY_BYTES * call.getRead().getKeysCount();
        }
        EncodedParts encoded = exchange.parts();
        long bytes =
                2L * (call.getSubmit().getSerializedSize() + encoded.fields().size())
                        + (long) KEY_BYTES * encoded.keys();
        for (Part part : call.hasTransact()
                ? call.getTransact().getReadsList()
                : call.getSubmit().getPartsList()) {
            bytes += (long) KEY_BYTES * (part.getChecksCount() + part.getActionsCount());
        }
        return bytes;
    }

    void add(Exchange exchange, long deadline) {
        Waiter waiter = new Waiter(exchange, bytesOf(exchange), deadline, deadline - System.nanoTime());
        long number;
        synchronized (this) {
            number = ++lastNumber;
            waiting.put(number, waiter);
        }
        startWhatFits();
        expireIfOverdue(number);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void startWhatFits() {
        List<Waiter> started = new ArrayList<>();
        synchronized (this) {
            for (Iterator<Waiter> line = waiting.values().iterator(); line.hasNext() && runningBytes < WINDOW_BYTES; ) {
                Waiter next = line.next();
                line.remove();
                runningBytes += next.bytes;
                running.add(next);
                next.exchange.putOffDeadline(() -> deadlineOf(next));
                started.add(next);
            }
        }
        for (Waiter waiter : started) {
            waiter.exchange.result.whenComplete((answer, error) -> finished(waiter));
            cluster.send(waiter.exchange, null);
        }
    }

    private void finished(Waiter waiter) {
        long now = System.nanoTime();
        synchronized (this) {
            runningBytes -= waiter.bytes;
            lastAnswerNanos = waiter.exchange.hasExpired() ? lastAnswerNanos : now;
            int place = running.indexOf(waiter);
            running.remove(place);
            if (!waiter.exchange.hasExpired()) {
                running.subList(place, running.size())
                        .forEach(behind -> behind.exchange.putOffDeadlineTo(deadlineOf(behind)));
            }
        }
        if (!cluster.isClosed()) {
            // Not by a direct call, which would recurse through a queue of calls that fail at once.
            cluster.after(0, this::startWhatFits);
        }
    }

    /** Also fails the call once the client is closed, which ends every timer at once. */
    private void expireIfOverdue(long number) {
        Waiter waiter;
        long leftNanos;
        synchronized (this) {
            waiter = waiting.get(number);
            if (waiter == null) {
                return;
            }
            leftNanos = cluster.isClosed() ? 0 : deadlineOf(waiter) - System.nanoTime();
            if (leftNanos <= 0) {
                waiting.remove(number);
            }
        }
        if (leftNanos > 0) {
            cluster.after(leftNanos, () -> expireIfOverdue(number));
        } else if (cluster.isClosed()) {
            cluster.send(waiter.exchange, null);
        } else {
            waiter.exchange.expire();
        }
    }

    private synchronized long deadlineOf(Waiter waiter) {
        return waiter.deadline + Math.max(0, lastAnswerNanos + waiter.patienceNanos - waiter.deadline);
    }
}
