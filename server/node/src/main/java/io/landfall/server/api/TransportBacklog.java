package io.landfall.server.api;

import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.budget.MemoryBudget.Use;
import io.landfall.server.budget.Reservation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListener;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/// Charges for what Armeria and Netty keep for a connection where no route can see it, and cuts the connection when
/// its address has no room for that, even in its reserve. Use it on the connection's thread.
///
/// They answer pings, settings and malformed requests by themselves, and keep those answers for as long as the client
/// does not take them. They also keep each piece of a body that no route has asked for yet. Only what is really held
/// counts, so a client that is merely slow is charged nothing here.
final class TransportBacklog extends ChannelInboundHandlerAdapter {
    /// The charge for the connection itself stands for this much, so that a full share alone cuts nobody.
    private static final int FREE_BYTES = 16 << 10;

    /// The buffer, promise and queue entry of one write.
    private static final int WRITE_BYTES = 320;

    /// The objects around one piece of a body, which may be a single byte.
    private static final int PIECE_BYTES = 128;

    /// A stream that Armeria has refused. Its answer may repeat a header.
    private static final int REFUSED_STREAM_BYTES = 16 << 10;

    private final Channel channel;
    private final Reservation memory;
    private final AtomicInteger exchanges;
    private final UnreadInput unread;

    private @Nullable Http2Connection http2;
    private boolean watchesHttp1;
    private long bytesOfWrites;
    private long bytesInPieces;
    private long pieces;
    private long charged;

    TransportBacklog(Channel channel, MemoryBudget budget, int client, AtomicInteger exchanges, UnreadInput unread) {
        this.channel = channel;
        memory = Reservation.admitted(budget, client, Use.CONNECTIONS);
        this.exchanges = exchanges;
        this.unread = unread;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (http2 == null) {
            watchTheProtocol(context.pipeline());
        }
        context.fireChannelRead(message);
        unread.setOverhead(PIECE_BYTES * pieces);
        long held = heldBytes();
        if (held != charged) {
            charged = held;
            if (!memory.tryResize(held)) {
                ConnectionAccounting.cut(channel);
            }
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        memory.close();
    }

    private long heldBytes() {
        long refusedStreams = http2 == null ? 0 : Math.max(0, http2.numActiveStreams() - exchanges.get());
        long input = Math.max(0, bytesInPieces + PIECE_BYTES * pieces - unread.chargedBytes());
        return Math.max(0, Math.max(0, bytesOfWrites) + input + REFUSED_STREAM_BYTES * refusedStreams - FREE_BYTES);
    }

    /// Only input makes the backlog grow, but it shrinks without any.
    private void shrink() {
        if (charged > 0) {
            charged = Math.min(charged, heldBytes());
            var _ = memory.tryResize(charged);
        }
    }

    /// Armeria adds its handlers only once it has seen the first bytes.
    private void watchTheProtocol(ChannelPipeline pipeline) {
        ChannelHandlerContext frames = pipeline.context(Http2ConnectionHandler.class);
        if (frames != null && frames.handler() instanceof Http2ConnectionHandler handler) {
            http2 = handler.connection();
            handler.decoder().frameListener(new Bodies(handler.decoder().frameListener(), http2));
            pipeline.addBefore(frames.name(), null, new Writes());
            return;
        }
        ChannelHandlerContext codec = watchesHttp1 ? null : pipeline.context(CombinedChannelDuplexHandler.class);
        if (codec != null) {
            watchesHttp1 = true;
            pipeline.addAfter(codec.name(), null, new Http1Input(Piece::new));
        }
    }

    /// Counts the writes that the socket has yet to take. It stands above TLS, which would hide their number.
    private final class Writes extends ChannelOutboundHandlerAdapter {
        /// An answer has a charge of its own. A sixteenth of that stands for its writes, so large frames are free.
        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            int bytes = WRITE_BYTES - (message instanceof ByteBuf buffer ? buffer.readableBytes() / 16 : 0);
            bytesOfWrites += bytes;
            var _ = context.write(message, promise.unvoid().addListener(_ -> {
                bytesOfWrites -= bytes;
                shrink();
            }));
        }
    }

    /// A copy of a piece of a body, which counts until it is released. The original would pin the whole buffer that it
    /// was read into.
    private final class Piece extends UnpooledHeapByteBuf {
        Piece(ByteBuf original) {
            super(UnpooledByteBufAllocator.DEFAULT, ByteBufUtil.getBytes(original), original.readableBytes());
            pieces++;
            bytesInPieces += capacity();
        }

        @Override
        protected void deallocate() {
            int length = capacity();
            super.deallocate();
            if (channel.eventLoop().inEventLoop()) {
                forget(length);
            } else {
                channel.eventLoop().execute(() -> forget(length));
            }
        }

        private void forget(int length) {
            pieces--;
            bytesInPieces -= length;
            shrink();
        }
    }

    private final class Bodies extends Http2FrameListenerDecorator {
        private final Http2Connection connection;

        Bodies(Http2FrameListener armeria, Http2Connection connection) {
            super(armeria);
            this.connection = connection;
        }

        /// Only a piece that must wait behind another is copied.
        @Override
        public int onDataRead(ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean isLast)
                throws Http2Exception {
            Http2Stream stream = connection.stream(id);
            int length = data.readableBytes();
            if (stream == null || connection.local().flowController().unconsumedBytes(stream) <= length + padding) {
                return super.onDataRead(context, id, data, padding, isLast);
            }
            ByteBuf copy = new Piece(data);
            try {
                return super.onDataRead(context, id, copy, padding, isLast);
            } finally {
                copy.release();
            }
        }
    }
}
