package io.landfall.server.api;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ApiThreadsTest {
    private final ApiThreads threads = new ApiThreads(3);

    @AfterEach
    void close() {
        threads.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
    }

    @Test
    void lastingConnectionsGetAThreadEachWhateverComesAndGoesBetweenThem() throws Exception {
        Set<EventLoop> used = new HashSet<>();
        for (int stream = 0; stream < 3; stream++) {
            used.add(open().eventLoop());
            for (int probe = 0; probe < 2; probe++) {
                Channel brief = open();
                brief.close().sync();
                // Its listeners have run by the end of this.
                brief.eventLoop().submit(() -> {}).sync();
            }
        }
        assertThat(used).hasSize(3);
    }

    private Channel open() throws InterruptedException {
        return threads.register(Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel())
                .sync()
                .channel();
    }
}
