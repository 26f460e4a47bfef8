package io.landfall.replication.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import org.jspecify.annotations.Nullable;

/// Counts one link's packets, and asks Linux how many of them TCP has had to send again. Elsewhere a lossy link shows
/// only by its delays. Call on the network's loop, except for [#packets].
final class PacketCounter {
    private static final long SAMPLE_NANOS = 100_000_000;

    private volatile Network.Packets packets = Network.Packets.NONE;
    private long sampledNanos = System.nanoTime();
    private long writes;
    private long bytes;
    private long resent;
    private @Nullable Channel sampled;
    private long resentOnThisSocket;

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
                EpollTcpInfo info = tcp.tcpInfo();
                resent += socket.equals(sampled) ? Math.max(0, info.totalRetrans() - resentOnThisSocket) : 0;
                sampled = socket;
                resentOnThisSocket = info.totalRetrans();
                fullPackets = bytes / Math.max(1, info.sndMss());
            } catch (ChannelException unsupported) {
                // Some sandboxes' kernels do not answer. The link is then judged by its delays alone.
            }
        }
        packets = new Network.Packets(packets.sent() + writes + fullPackets, resent);
        writes = 0;
        bytes = 0;
    }
}
