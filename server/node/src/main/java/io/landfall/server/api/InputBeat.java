package io.landfall.server.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SingleThreadEventLoop;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/// Has one of the API's threads sleep out a beat after it has read, deaf to its sockets, while the node's loops do so
/// too. Waking the thread, and bringing HTTP/2's code back into its caches, costs as much as a dozen calls. A call that
/// it passed on sooner would mostly wait for its loop instead. See `journal/api-cost.md`.
@ChannelHandler.Sharable
final class InputBeat extends ChannelInboundHandlerAdapter {
    /// A shorter sleep would take longer than it was meant to.
    private static final long LEAST_SLEEP_NANOS = 50_000;

    /// A fair scheduler's slice, so that a thread which has put work off never sleeps.
    private static final long MOST_NANOS = 2_000_000;

    private final SingleThreadEventLoop thread;
    private final LongSupplier beatNanos;
    private final Runnable rest = this::rest;
    private boolean hasRead;

    /// Whether a read has filled its buffer. A socket gets one read in a round, so sleeping would then limit its rate.
    private boolean hasMore;

    private long restedNanos = System.nanoTime();

    /// @param beatNanos how long to gather input just now, which is 0 on a node with time to spare
    InputBeat(SingleThreadEventLoop thread, LongSupplier beatNanos) {
        this.thread = thread;
        this.beatNanos = beatNanos;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        hasMore |= !((ByteBuf) message).isWritable();
        if (!hasRead) {
            hasRead = true;
            thread.executeAfterEventLoopIteration(rest);
        }
        context.fireChannelRead(message);
    }

    private void rest() {
        boolean isDrained = !hasMore;
        hasRead = false;
        hasMore = false;
        if (isDrained) {
            long left =
                    restedNanos + Math.min(beatNanos.getAsLong(), MOST_NANOS) - System.nanoTime() - LEAST_SLEEP_NANOS;
            if (left > 0) {
                LockSupport.parkNanos(left);
            }
            restedNanos = System.nanoTime();
        }
    }
}
