package io.landfall.replication.net;

import io.landfall.replication.loop.NettyLoop;
import io.netty.buffer.ByteBuf;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/// The frames that wait for one link, and when they leave: at once after a pause, and otherwise when the gap that the
/// [LinkPace] gave is over. Any loop may call [#add] and [#bytes], and all else runs on the network's loop.
final class SendQueue {
    /// This much fills the largest packet, so waiting for more would save none.
    static final int FULL_PACKET_BYTES = 64 << 10;

    /// Gaps end on multiples of this, so that one waking of the loop, and of whatever carries its packets, serves
    /// several links.
    private static final long GRID_NANOS = 200_000;

    /// A long gap's grid is doubled for as long as that leaves it this many steps.
    private static final int STEPS_IN_A_GAP = 4;

    private final NettyLoop loop;
    private final LinkPace pace;
    private final Runnable write;
    private final Runnable writeOrHold = this::writeOrHold;
    private final Queue<ByteBuf> frames = new ConcurrentLinkedQueue<>();
    private final AtomicLong capacityBytes = new AtomicLong();
    private final AtomicLong filledBytes = new AtomicLong();
    private final AtomicInteger messages = new AtomicInteger();

    /// Set while a task or a timer is sure to look at the queue, so that further frames wake nobody.
    private final AtomicBoolean isDue = new AtomicBoolean();

    private long gapEndNanos;

    /// @param write takes all the frames, if it can, and then calls [#wrote]
    SendQueue(NettyLoop loop, LinkPace pace, Runnable write) {
        this.loop = loop;
        this.pace = pace;
        this.write = write;
        gapEndNanos = loop.nanoTime();
    }

    /// The memory that the frames take.
    long bytes() {
        return capacityBytes.get();
    }

    boolean isEmpty() {
        return frames.isEmpty();
    }

    void add(OutgoingFrame frame) {
        capacityBytes.addAndGet(frame.bytes().capacity());
        boolean isFull = filledBytes.addAndGet(frame.bytes().readableBytes()) >= FULL_PACKET_BYTES;
        messages.addAndGet(frame.messages());
        frames.add(frame.bytes());
        if (isFull) {
            runOnLoop(write);
        } else if (!isDue.get() && isDue.compareAndSet(false, true)) {
            runOnLoop(writeOrHold);
        }
    }

    @Nullable
    ByteBuf take() {
        ByteBuf frame = frames.poll();
        if (frame != null) {
            capacityBytes.addAndGet(-frame.capacity());
            filledBytes.addAndGet(-frame.readableBytes());
        }
        return frame;
    }

    void wrote() {
        long now = loop.nanoTime();
        long gap = pace.wrote(messages.getAndSet(0), now);
        long step = GRID_NANOS * Long.highestOneBit(Math.max(1, gap / STEPS_IN_A_GAP / GRID_NANOS));
        gapEndNanos = gap == 0 ? now : Math.floorDiv(now + gap + step / 2, step) * step;
    }

    void clear() {
        for (ByteBuf frame; (frame = take()) != null; ) {
            frame.release();
        }
        messages.set(0);
    }

    private void runOnLoop(Runnable task) {
        if (loop.isInTurn()) {
            task.run();
        } else {
            loop.execute(task);
        }
    }

    private void writeOrHold() {
        long early = gapEndNanos - loop.nanoTime();
        if (early > 0) {
            loop.schedule(early, writeOrHold);
        } else {
            isDue.set(false);
            write.run();
        }
    }
}
