package io.landfall.replication.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.landfall.replication.loop.NettyLoops;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;

class PacketCounterTest {
    private static final int RESENDS = 10;

    /// Linux sends the last of several packets again once they have not been acknowledged for a few milliseconds.
    @Test
    void aPeerThatIsSlowToAcknowledgeLosesNoPackets() throws Exception {
        assumeTrue(Epoll.isAvailable());
        PacketCounter counter = new PacketCounter();
        try (NettyLoops loops = new NettyLoops(1, Duration.ZERO);
                ServerSocket listening = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            EpollSocketChannel socket = (EpollSocketChannel) new Bootstrap()
                    .group(loops.network().eventLoop())
                    .channel(EpollSocketChannel.class)
                    .option(ChannelOption.TCP_NODELAY, true)
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(listening.getLocalSocketAddress())
                    .sync()
                    .channel();
            try (Socket peer = listening.accept()) {
                for (int burst = 0; burst < 200 && socket.tcpInfo().totalRetrans() < RESENDS; burst++) {
                    // Prompt answers teach the sender a short round trip.
                    for (int trip = 0; trip < 50; trip++) {
                        peer.setOption(ExtendedSocketOptions.TCP_QUICKACK, true);
                        write(socket);
                        peer.getInputStream().skipNBytes(1);
                    }
                    peer.setOption(ExtendedSocketOptions.TCP_QUICKACK, false);
                    write(socket);
                    write(socket);
                    Thread.sleep(50);
                    peer.getInputStream().skipNBytes(2);
                    counter.wrote(socket, 52);
                }
                assumeTrue(socket.tcpInfo().totalRetrans() >= RESENDS, "this kernel sends nothing again");
            }
        }
        assertThat(counter.packets().sent()).isPositive();
        assertThat(counter.packets().resent()).isLessThan(RESENDS / 3);
    }

    private static void write(EpollSocketChannel socket) throws InterruptedException {
        var _ = socket.writeAndFlush(Unpooled.wrappedBuffer(new byte[1])).sync();
    }
}
