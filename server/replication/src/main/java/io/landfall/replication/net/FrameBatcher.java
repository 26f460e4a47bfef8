package io.landfall.replication.net;

import io.landfall.replication.loop.NettyLoop;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Gathers what one loop sends to one place in a turn, as one frame. Used only on that loop.
final class FrameBatcher {
    private static final Logger LOG = LoggerFactory.getLogger(FrameBatcher.class);

    interface Route {
        boolean hasRoom();

        default boolean isAnswering() {
            return true;
        }

        /// Takes ownership of a frame that is not yet sealed.
        void carry(ByteBuf frame, int messages);
    }

    private final NettyLoop loop;
    private final Route route;
    private final Runnable flush = this::flush;
    private @Nullable ByteBuf frame;
    private int messages;
    private int expectedBytes = 1024;

    FrameBatcher(NettyLoop loop, Route route) {
        this.loop = loop;
        this.route = route;
    }

    boolean isAnswering() {
        return route.isAnswering();
    }

    void add(Network.Channel channel, int key, Consumer<ByteBuf> writer) {
        if (frame == null) {
            if (!route.hasRoom()) {
                return;
            }
            frame = Frames.begin(PeerBuffers.ALLOCATOR.directBuffer(expectedBytes));
            messages = 0;
            loop.atTurnEnd(flush);
        }
        messages++;
        if (!Frames.add(frame, channel, key, writer)) {
            LOG.error("Dropped a {} message for group {}: it is over {} bytes", channel, key, Frames.MAX_MESSAGE_BYTES);
        }
        if (frame.writerIndex() >= Frames.FULL_BYTES) {
            flush();
        }
    }

    private void flush() {
        ByteBuf full = frame;
        if (full != null) {
            frame = null;
            expectedBytes = Math.clamp(2L * full.writerIndex(), 1024, 64 << 10);
            route.carry(full, messages);
        }
    }
}
