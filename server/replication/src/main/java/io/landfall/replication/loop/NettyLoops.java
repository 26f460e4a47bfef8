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

/// A node's loops, and the one that runs its peers' sockets, on epoll where there is one.
public final class NettyLoops implements AutoCloseable {
    public static final Duration USUAL_BEAT = Duration.ofMillis(1);

    /// The index of a network loop that runs no groups.
    private static final int NO_INDEX = -1;

    private final List<EventLoopGroup> threads = new ArrayList<>();
    private final List<NettyLoop> loops = new ArrayList<>();
    private final NettyLoop network;
    private final LoopLoad load;

    /// A lone loop runs the sockets itself, because its machine has no core for another thread.
    public NettyLoops(int count, Duration beat) {
        load = new LoopLoad(count, System.nanoTime());
        EventLoopGroup own = start("loop", count);
        EventLoop sockets = count == 1 ? own.next() : start("network", 1).next();
        own.forEach(thread -> loops.add(new NettyLoop(loops.size(), (EventLoop) thread, sockets, beat, load)));
        network = count == 1 ? loops.getFirst() : new NettyLoop(NO_INDEX, sockets, sockets, beat, load);
    }

    private EventLoopGroup start(String name, int count) {
        threads.add(new MultiThreadIoEventLoopGroup(
                count,
                new DefaultThreadFactory(name, true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory()));
        return threads.getLast();
    }

    /// As much of the beat as the load calls for.
    public long presentBeatNanos() {
        return (long) (load.beatShare() * network.beatNanos());
    }

    /// From 0, at which the machine has cores to spare and no loop waits for more work, to 1, which it is until set.
    public void setCoreShortage(double shortage) {
        load.setCoreShortage(shortage);
    }

    public NettyLoop network() {
        return network;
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
        threads.reversed()
                .forEach(group ->
                        group.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly());
    }
}
