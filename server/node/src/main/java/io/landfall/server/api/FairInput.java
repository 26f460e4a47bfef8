package io.landfall.server.api;

import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.budget.MemoryBudget.Use;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/// Passes on what a socket has read only in the turn of the address that it comes from, and reads no more until then.
///
/// Netty gives each socket a turn, and one read can hold a thousand requests. So a client with hundreds of connections
/// would otherwise keep the thread from everyone else for seconds, before any of its requests could be refused.
final class FairInput extends ChannelInboundHandlerAdapter {
    /// One turn's input. It holds a busy session's usual message, and under two hundred of the smallest requests.
    static final int SLICE_BYTES = 8 << 10;

    private final Executor turns;
    private final MemoryBudget budget;
    private final int client;

    /// Usually one read at most. A socket that its peer has closed is read to its end.
    private final Queue<ByteBuf> waiting = new ArrayDeque<>(1);

    private boolean awaitingTurn;
    private long chargedBytes;
    private boolean stoppedReading;

    FairInput(Executor turns, MemoryBudget budget, int client) {
        this.turns = turns;
        this.budget = budget;
        this.client = client;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        waiting.add((ByteBuf) message);
        passOnOrWait(context);
    }

    private void passOnOrWait(ChannelHandlerContext context) {
        while (!waiting.isEmpty() && !awaitingTurn && context.channel().isActive()) {
            awaitingTurn = true;
            turns.execute(() -> takeTurn(context));
        }
        if (!waiting.isEmpty()) {
            charge(waiting.stream().mapToLong(ByteBuf::capacity).sum());
            stoppedReading |= context.channel().config().isAutoRead();
            context.channel().config().setAutoRead(false);
        }
    }

    /// The handlers behind this one may stop the reading for their own reasons, so it is resumed before they run.
    private void takeTurn(ChannelHandlerContext context) {
        awaitingTurn = false;
        boolean hasWaited = chargedBytes > 0;
        charge(0);
        if (stoppedReading) {
            stoppedReading = false;
            context.channel().config().setAutoRead(true);
        }
        ByteBuf first = waiting.peek();
        if (first != null) {
            context.fireChannelRead(
                    first.readableBytes() > SLICE_BYTES ? first.readRetainedSlice(SLICE_BYTES) : waiting.remove());
        }
        if (hasWaited) {
            passOnOrWait(context);
            channelReadComplete(context);
        }
    }

    /// A decoder would ask for another read.
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (waiting.isEmpty()) {
            context.fireChannelReadComplete();
        }
    }

    /// Nobody is left to hear the answers to what waits.
    @Override
    public void channelInactive(ChannelHandlerContext context) {
        waiting.forEach(ByteBuf::release);
        waiting.clear();
        charge(0);
        context.fireChannelInactive();
    }

    private void charge(long bytes) {
        if (bytes != chargedBytes) {
            budget.add(client, Use.UPLOADS, bytes - chargedBytes);
            chargedBytes = bytes;
        }
    }
}
