package io.landfall.replication.net;

import io.landfall.replication.loop.Halt;
import io.landfall.replication.loop.Loop;
import io.landfall.replication.net.Network.Channel;
import io.landfall.replication.net.Network.Receiver;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/// Hands the messages of a frame to their receivers. Loops share the frame, and each picks out its own.
final class FrameDispatcher {
    /// A loop this far behind loses further messages.
    private static final long MAX_WAITING_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() / 32, 8 << 20, 128 << 20);

    private final List<Loop> loops;
    private final AtomicLongArray waitingBytes;
    private final AtomicReferenceArray<@Nullable Receiver> receivers =
            new AtomicReferenceArray<>(Channel.values().length);

    FrameDispatcher(List<Loop> loops) {
        this.loops = loops;
        this.waitingBytes = new AtomicLongArray(loops.size());
    }

    void listen(Channel channel, Receiver receiver) {
        receivers.set(channel.ordinal(), receiver);
    }

    /// Call on `here`, which need not be one of the loops. Throws, having delivered nothing, if the body is
    /// malformed. The caller still owns the body.
    void dispatch(Loop here, int fromNode, ByteBuf body) {
        boolean[] addressed = new boolean[loops.size()];
        Frames.forEachMessage(body, (_, key, _, _) -> addressed[Math.floorMod(key, addressed.length)] = true);
        for (Loop loop : loops) {
            if (addressed[loop.index()] && loop.index() != here.index()) {
                handOver(loop, fromNode, body);
            }
        }
        if (loops.contains(here) && addressed[here.index()]) {
            deliver(here, fromNode, body);
        }
    }

    /// Call on a loop.
    void disconnected(int node) {
        for (int channel = 0; channel < receivers.length(); channel++) {
            Receiver receiver = receivers.get(channel);
            if (receiver != null) {
                receiver.disconnected(node);
            }
        }
    }

    /// Call on a loop.
    void refused() {
        Receiver receiver = receivers.get(Channel.RAFT.ordinal());
        if (receiver != null) {
            receiver.refused();
        }
    }

    private void handOver(Loop loop, int fromNode, ByteBuf body) {
        if (waitingBytes.get(loop.index()) > MAX_WAITING_BYTES) {
            return;
        }
        int size = body.readableBytes();
        waitingBytes.addAndGet(loop.index(), size);
        ByteBuf shared = body.retainedSlice();
        loop.execute(() -> {
            deliver(loop, fromNode, shared);
            shared.release();
            waitingBytes.addAndGet(loop.index(), -size);
        });
    }

    private void deliver(Loop loop, int fromNode, ByteBuf body) {
        try {
            Frames.forEachMessage(body, (channel, key, offset, length) -> {
                Receiver receiver = receivers.get(channel.ordinal());
                if (receiver != null && Math.floorMod(key, loops.size()) == loop.index()) {
                    receiver.receive(loop, fromNode, key, body.slice(offset, length));
                }
            });
        } catch (Throwable failure) {
            // Netty would only close the connection, and leave the receiver's work half done.
            throw Halt.because(
                    "handling a message from node " + fromNode + " failed. This is a bug; restart the node", failure);
        }
    }
}
