package io.landfall.bench;

import io.landfall.bench.traffic.Line;
import io.landfall.bench.traffic.Workload;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/// Parses or makes up lines on a thread of its own, a little before they are needed.
final class ReadAhead implements AutoCloseable {
    private static final int BATCH = 256;

    /// An empty batch is the end.
    private final BlockingQueue<Queue<Line>> batches = new ArrayBlockingQueue<>(32);
    private final Thread reader;
    private volatile @Nullable RuntimeException failure;
    private Queue<Line> current;

    ReadAhead(Workload workload) throws InterruptedException {
        reader = Thread.ofPlatform().daemon().name("bench-reader").start(() -> read(workload));
        current = batches.take();
    }

    private void read(Workload workload) {
        try {
            Queue<Line> batch;
            boolean more = true;
            while (more) {
                batch = nextBatch(workload);
                more = !batch.isEmpty();
                batches.put(batch);
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private Queue<Line> nextBatch(Workload workload) {
        Queue<Line> batch = new ArrayDeque<>(BATCH);
        try {
            for (Line line; failure == null && batch.size() < BATCH && (line = workload.next()) != null; ) {
                batch.add(line);
            }
        } catch (RuntimeException e) {
            failure = e;
        }
        return batch;
    }

    /// Before [#next] is called: the first booking's ID, unless it is far down.
    Optional<String> firstId() {
        return current.stream()
                .<String>mapMulti((line, ids) -> {
                    if (line instanceof Line.Booking booking) {
                        ids.accept(booking.id());
                    }
                })
                .findFirst();
    }

    /// Null at the end.
    @Nullable
    Line next() throws InterruptedException {
        Line line = current.poll();
        if (line != null && current.isEmpty()) {
            current = batches.take();
        } else if (line == null && failure != null) {
            throw failure;
        }
        return line;
    }

    @Override
    public void close() {
        reader.interrupt();
    }
}
