package io.landfall.replication.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.codec.ByteToMessageDecoder;

/// The direct memory that frames pass through, of which the JVM allows as much as heap.
///
/// A connection whose last read ended inside a frame keeps its buffer. With Netty's usual allocator that keeps the
/// buffer's whole chunk too, which is megabytes. Only a large heap has room for that at each of over a hundred peers.
final class PeerBuffers {
    private static final boolean IS_TIGHT = Runtime.getRuntime().maxMemory() < 3L << 30;

    /// The pooled one fills its chunks of 1 MiB.
    static final ByteBufAllocator ALLOCATOR =
            IS_TIGHT ? new PooledByteBufAllocator(true, 0, 2, 8192, 7, 64, 16, false) : ByteBufAllocator.DEFAULT;

    private PeerBuffers() {}

    static RecvByteBufAllocator forReads() {
        return new AdaptiveRecvByteBufAllocator(4096, 16 << 10, IS_TIGHT ? 64 << 10 : 1 << 20);
    }

    /// Netty would enlarge the decoder's buffer with all that has been decoded still in it, since it cannot drop that
    /// while a loop is reading a frame. So the buffer would grow for as long as no read ends between two frames.
    static <T extends ByteToMessageDecoder> T keptSmall(T decoder) {
        decoder.setCumulator(PeerBuffers::append);
        return decoder;
    }

    /// Takes over both buffers.
    private static ByteBuf append(ByteBufAllocator allocator, ByteBuf held, ByteBuf read) {
        if (!held.isReadable()) {
            held.release();
            return read;
        }
        try {
            if (held.isWritable(read.readableBytes())) {
                return held.writeBytes(read);
            }
            int bytes = allocator.calculateNewCapacity(held.readableBytes() + read.readableBytes(), Integer.MAX_VALUE);
            ByteBuf both = allocator.buffer(bytes).writeBytes(held).writeBytes(read);
            held.release();
            return both;
        } finally {
            read.release();
        }
    }
}
