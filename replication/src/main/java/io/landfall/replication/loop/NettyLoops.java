package io.landfall.replication.loop;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/// A node's loops, on epoll where there is one.
public final class NettyLoops implements AutoCloseable {
    public static final Duration USUAL_BEAT = Duration.ofNanos(700_000);

    private final EventLoopGroup threads;
    private final List<NettyLoop> loops = new ArrayList<>();

    public NettyLoops(int count, Duration beat) {
        threads = new MultiThreadIoEventLoopGroup(
                count,
                new DefaultThreadFactory("loop", true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
        threads.forEach(thread -> loops.add(new NettyLoop(loops.size(), (EventLoop) thread, beat)));
    }

    public List<Loop> loops() {
        return List.copyOf(loops);
    }

    public int count() {
        return loops.size();
    }

    /// The loop numbered `floorMod(key, count)`.
    public NettyLoop get(int key) {
        return loops.get(Math.floorMod(key, loops.size()));
    }

    public Class<? extends SocketChannel> socketType() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    public Class<? extends ServerSocketChannel> serverSocketType() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    /// Closes every socket and drops the tasks that have not run.
    @Override
    public void close() {
        threads.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
