package io.landfall.replication.net;

import io.landfall.replication.loop.NettyLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Gathers what one loop sends to one place in a turn, as one frame. Used only on that loop.
final class FrameBatcher {
    private static final Logger LOG = LoggerFactory.getLogger(FrameBatcher.class);

    private static final int KEPT_BYTES = 32 << 10;

    interface Route {
        boolean hasRoom();

        default boolean isAnswering() {
            return true;
        }

        /// Takes ownership of a frame that is not yet sealed.
        void carry(OutgoingFrame frame);
    }

    private final NettyLoop loop;
    private final Route route;
    private final TrafficCounters.Messages counts;
    private final Runnable flush = this::flush;

    /// It stays in the cache, and the direct buffer that it is copied to never has to grow. Empty between frames.
    private final ByteBuf frame = Unpooled.buffer();

    private int messages;

    FrameBatcher(NettyLoop loop, Route route, TrafficCounters.Messages counts) {
        this.counts = counts;
        this.loop = loop;
        this.route = route;
    }

    boolean isAnswering() {
        return route.isAnswering();
    }

    void add(Network.Channel channel, int key, Consumer<ByteBuf> writer) {
        if (!frame.isReadable()) {
            if (!route.hasRoom()) {
                return;
            }
            var _ = Frames.begin(frame);
            messages = 0;
            loop.atTurnEnd(flush);
        }
        counts.add(channel);
        if (!Frames.add(frame, channel, key, writer)) {
            LOG.error("Dropped a {} message for group {}: it is over {} bytes", channel, key, Frames.MAX_MESSAGE_BYTES);
        }
        messages++;
        if (frame.writerIndex() >= Frames.FULL_BYTES) {
            flush();
        }
    }

    private void flush() {
        if (frame.isReadable()) {
            ByteBuf full =
                    PeerBuffers.ALLOCATOR.directBuffer(frame.readableBytes()).writeBytes(frame);
            if (frame.clear().capacity() > KEPT_BYTES) {
                frame.capacity(KEPT_BYTES);
            }
            route.carry(new OutgoingFrame(full, messages));
        }
    }
}
