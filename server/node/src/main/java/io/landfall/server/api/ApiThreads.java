package io.landfall.server.api;

import com.linecorp.armeria.common.util.ThreadFactories;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/// Gives each connection to the thread that has the fewest. Dealt out in turn, two of a client's busy streams would
/// often share a thread while another idled, since every scrape and probe in between takes a turn too.
final class ApiThreads extends MultiThreadIoEventLoopGroup {
    private final Map<EventLoop, AtomicInteger> connections = new LinkedHashMap<>();

    ApiThreads(int count) {
        super(
                count,
                ThreadFactories.newEventLoopThreadFactory("api", true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
        forEach(thread -> connections.put((EventLoop) thread, new AtomicInteger()));
    }

    @Override
    public ChannelFuture register(Channel channel) {
        var emptiest = Collections.min(
                connections.entrySet(),
                Comparator.comparingInt(each -> each.getValue().get()));
        emptiest.getValue().incrementAndGet();
        ChannelFuture registered = emptiest.getKey().register(channel);
        var _ = channel.closeFuture().addListener(_ -> emptiest.getValue().decrementAndGet());
        return registered;
    }
}
