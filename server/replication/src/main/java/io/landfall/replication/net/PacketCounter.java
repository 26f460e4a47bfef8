package io.landfall.replication.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/// Counts one link's packets, and asks Linux how many of them were lost. Elsewhere a lossy link shows only by its
/// delays. Call on the link's loop, except for [#packets].
///
/// TCP also sends a packet again if a busy peer is slow to acknowledge it. The peer then says that it has it twice, and
/// it does not count.
final class PacketCounter {
    private static final long SAMPLE_NANOS = 100_000_000;

    // Places in Linux's `struct tcp_info`. Netty's own copy ends before the last, and an old kernel leaves that at 0.
    private static final int SEGMENT_BYTES_AT = 16;
    private static final int RESENT_AT = 100;
    private static final int ARRIVED_TWICE_AT = 216;

    private static final RawUnixChannelOption TCP_INFO =
            new RawUnixChannelOption("TCP_INFO", 6, 11, ARRIVED_TWICE_AT + Integer.BYTES);

    private volatile Network.Packets packets = Network.Packets.NONE;
    private long sampledNanos = System.nanoTime();
    private long writes;
    private long bytes;
    private long resent;
    private @Nullable Channel sampled;
    private long lostOnThisSocket;

    Network.Packets packets() {
        return packets;
    }

    /// For a loss that a test has injected.
    void addResent() {
        resent++;
    }

    void wrote(Channel socket, long written) {
        writes++;
        bytes += written;
        long now = System.nanoTime();
        if (now - sampledNanos >= SAMPLE_NANOS) {
            sampledNanos = now;
            sample(socket);
        }
    }

    private void sample(Channel socket) {
        long fullPackets = 0;
        if (socket instanceof EpollSocketChannel tcp && tcp.isActive()) {
            try {
                ByteBuffer info = tcp.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
                int lost = info.getInt(RESENT_AT) - info.getInt(ARRIVED_TWICE_AT);
                // It falls when the peer's word comes after a sample, and a packet must not count again for that.
                if (!socket.equals(sampled) || lost > lostOnThisSocket) {
                    resent += socket.equals(sampled) ? lost - lostOnThisSocket : 0;
                    lostOnThisSocket = lost;
                }
                sampled = socket;
                fullPackets = bytes / Math.max(1, info.getInt(SEGMENT_BYTES_AT));
            } catch (ChannelException unsupported) {
                // Some sandboxes' kernels do not answer. The link is then judged by its delays alone.
            }
        }
        packets = new Network.Packets(packets.sent() + writes + fullPackets, resent);
        writes = 0;
        bytes = 0;
    }
}
