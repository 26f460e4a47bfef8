package io.landfall.server.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.budget.MemoryBudget.Use;
import io.landfall.server.budget.Reservation;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/// Charges for what arrives on a connection while one of its sessions is behind. The transport keeps up to a window
/// of it, where no session can see it. When there is no room for more, the socket is left unread until there is, or
/// until they have caught up. Use it on the connection's thread.
///
/// A session cannot catch up while its answers wait for a WINDOW_UPDATE that is in the unread socket. If no room comes
/// soon, the only way out is to end that session and its connection.
final class UnreadInput extends ChannelDuplexHandler {
    /// A session that has input which it is not taking.
    interface Behind {
        /// Counts the messages that its client has taken, or is -1 if none is waiting for the client.
        long awaitedMessage();

        void giveUp();
    }

    static final int LOOK_MILLIS = 250;
    static final int LOOKS_UNTIL_GIVING_UP = 8;

    private final MemoryBudget budget;
    private final Set<Behind> sessions = new LinkedHashSet<>();
    private @Nullable Reservation memory;
    private long bytes;
    private long overheadBytes;
    private long chargedBytes;

    /// Set while the socket is left unread.
    private @Nullable ChannelHandlerContext stopped;

    private @Nullable Future<?> nextLook;
    private List<Long> awaitedAtLastLook = List.of();
    private int looksWithoutProgress;

    UnreadInput(MemoryBudget budget) {
        this.budget = budget;
    }

    void fellBehind(Behind session, int client) {
        if (sessions.isEmpty()) {
            memory = new Reservation(budget, client, Use.SESSIONS, Use.SESSIONS);
        }
        sessions.add(session);
    }

    void caughtUp(Behind session) {
        sessions.remove(session);
        if (sessions.isEmpty() && memory != null) {
            memory.close();
            memory = null;
            bytes = 0;
            chargedBytes = 0;
            resume();
        }
    }

    /// What the transport holds around the bytes themselves.
    void setOverhead(long heapBytes) {
        overheadBytes = heapBytes;
    }

    long chargedBytes() {
        return chargedBytes;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (memory != null && message instanceof ByteBuf buffer) {
            bytes += bytes < ApiServer.WINDOW_BYTES ? buffer.readableBytes() : 0;
            if (!tryCharge()) {
                stop(context);
            }
        }
        context.fireChannelRead(message);
    }

    private boolean tryCharge() {
        long needed = bytes + overheadBytes;
        if (memory != null && needed != chargedBytes && memory.tryResize(needed)) {
            chargedBytes = needed;
        }
        return needed == chargedBytes;
    }

    private void stop(ChannelHandlerContext socket) {
        socket.channel().config().setAutoRead(false);
        if (stopped == null) {
            stopped = socket;
            looksWithoutProgress = 0;
            lookLater(socket);
        }
    }

    private void resume() {
        ChannelHandlerContext socket = stopped;
        stopped = null;
        if (socket != null && nextLook != null) {
            nextLook.cancel(false);
            // Armeria or the handler before this one may have turned it on, and had their read held back.
            socket.channel().config().setAutoRead(false).setAutoRead(true);
        }
    }

    private void lookLater(ChannelHandlerContext socket) {
        nextLook = socket.executor().schedule(() -> look(socket), LOOK_MILLIS, MILLISECONDS);
    }

    private void look(ChannelHandlerContext socket) {
        if (tryCharge()) {
            resume();
            return;
        }
        List<Long> awaited = sessions.stream().map(Behind::awaitedMessage).toList();
        // Answers that wait for the socket, and not for a window, go out without anything being read.
        ChannelOutboundBuffer output = socket.channel().unsafe().outboundBuffer();
        boolean isStuck = (output == null || output.isEmpty())
                && awaited.stream().anyMatch(message -> message >= 0)
                && awaited.equals(awaitedAtLastLook);
        awaitedAtLastLook = awaited;
        looksWithoutProgress = isStuck ? looksWithoutProgress + 1 : 0;
        if (looksWithoutProgress < LOOKS_UNTIL_GIVING_UP) {
            lookLater(socket);
        } else {
            List.copyOf(sessions).forEach(Behind::giveUp);
        }
    }

    /// HTTP/2 asks for more by itself whenever reading is not automatic.
    @Override
    public void read(ChannelHandlerContext context) {
        if (stopped == null) {
            context.read();
        }
    }
}
