package io.landfall.server.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.stream.NoopSubscriber;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.landfall.server.budget.FairScheduler;
import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.budget.MemoryBudget.Use;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/// Charges each connection, and each HTTP exchange on it, to the address that it comes from. Nobody has been
/// identified yet, and even a refusal takes memory until it is read. So past its share, a connection is closed.
final class ConnectionAccounting implements DecoratingHttpServiceFunction {
    /// @param address where it comes from, without the port
    /// @param number tells it from others, also from those of other nodes if it is lucky
    /// @param isSpare see [ConnectionPlaces]
    record Connection(
            Channel channel,
            String address,
            int number,
            int client,
            AtomicInteger exchanges,
            UnreadInput unread,
            Standing standing,
            AtomicBoolean isSpare) {}

    /// Armeria's context, log and streams for one request, without its headers.
    static final int EXCHANGE_BYTES = 4 << 10;

    private static final int CONNECTION_BYTES = 16 << 10;
    private static final int HEAP_PER_HEADER = 128;

    /// HTTP/1 has no flow control for requests, and Armeria starts all that it finds on a socket.
    private static final int MOST_PIPELINED = 64;

    /// One read of each socket in turn, so that a busy connection does not keep its thread from the others.
    /// A read that waits for its turn holds no more than its connection is charged, so it cannot fill the budget.
    private static final int READ_BYTES = 16 << 10;

    /// With Netty's usual allocator one unread answer can pin a chunk of 8 MiB. This one fills its chunks of 1 MiB.
    private static final ByteBufAllocator BUFFERS = new PooledByteBufAllocator(true, 0, 2, 8192, 7, 64, 16, false);

    private static final AttributeKey<Connection> CONNECTION =
            AttributeKey.valueOf(ConnectionAccounting.class, "connection");
    private static final AttributeKey<Boolean> CLOSING = AttributeKey.valueOf(ConnectionAccounting.class, "closing");
    private static final int GRACE_SECONDS = 2;

    private final MemoryBudget budget;
    private final ConnectionPlaces places;
    private final Map<EventLoop, FairScheduler> schedulers = new ConcurrentHashMap<>();
    private final Map<EventLoop, FairScheduler> strangers = new ConcurrentHashMap<>();
    private final boolean tls;
    private final LongSupplier beatNanos;
    private final Map<EventLoop, InputBeat> beats = new ConcurrentHashMap<>();
    private final AtomicInteger nextNumber =
            new AtomicInteger(ThreadLocalRandom.current().nextInt());

    ConnectionAccounting(MemoryBudget budget, boolean tls, LongSupplier beatNanos) {
        this.budget = budget;
        this.tls = tls;
        this.beatNanos = beatNanos;
        places = new ConnectionPlaces(budget, CONNECTION_BYTES * (tls ? 3 : 1));
    }

    /// Call last, so that it wraps everything else.
    void addTo(ServerBuilder server) {
        server.decorator(this)
                .maxNumConnections(places.mostSockets())
                .childChannelPipelineCustomizer(pipeline -> accept(pipeline.channel()))
                .childChannelOption(ChannelOption.ALLOCATOR, BUFFERS)
                .childChannelOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(512, 2048, READ_BYTES).maxMessagesPerRead(1));
    }

    static Connection of(ServiceRequestContext context) {
        return requireNonNull(context.log().partial().channel())
                .attr(CONNECTION)
                .get();
    }

    /// Closes it in good order, or after a moment by force.
    static void disconnect(Channel channel) {
        if (channel.attr(CLOSING).setIfAbsent(true) == null) {
            var _ = channel.close();
            if (channel.isOpen()) {
                Future<?> force = channel.eventLoop().schedule(() -> cut(channel), GRACE_SECONDS, TimeUnit.SECONDS);
                channel.closeFuture().addListener(_ -> force.cancel(false));
            }
        }
    }

    static boolean isClosing(Channel channel) {
        return channel.hasAttr(CLOSING);
    }

    /// An orderly close of HTTP/2 waits for the open streams, and for the client to read, however long that takes.
    static void cut(Channel channel) {
        ChannelHandlerContext socket = channel.pipeline().firstContext();
        if (socket != null) {
            var _ = socket.close();
        }
    }

    /// For a request that no route will read. Its body would otherwise be kept until the answer has left.
    static void discardBody(HttpRequest request) {
        request.subscribe(NoopSubscriber.get());
    }

    private void accept(Channel channel) {
        String address = channel.remoteAddress() instanceof InetSocketAddress from ? from.getHostString() : "";
        int number = nextNumber.incrementAndGet();
        int client = budget.tenants().acquire(address, number);
        channel.closeFuture().addListener(_ -> budget.tenants().release(address));
        UnreadInput unread = new UnreadInput(budget);
        AtomicInteger exchanges = new AtomicInteger();
        Standing standing = new Standing(schedulerOf(channel.eventLoop()), strangersOf(channel.eventLoop()), client);
        if (!tls) {
            standing.prove();
        }
        FairInput turns = new FairInput(standing::inTurn, budget, client);
        InputBeat beat = beats.computeIfAbsent(
                channel.eventLoop(), thread -> new InputBeat((SingleThreadEventLoop) thread, beatNanos));
        channel.pipeline()
                .addFirst(beat, turns, unread, new TransportBacklog(channel, budget, client, exchanges, unread));
        Connection connection =
                new Connection(channel, address, number, client, exchanges, unread, standing, new AtomicBoolean());
        channel.attr(CONNECTION).set(connection);
        if (!places.seat(connection)) {
            channel.eventLoop().execute(() -> {
                var _ = channel.close();
            });
        }
    }

    /// Input takes no rests, since the calls in it take their own turns once they have been parsed.
    private FairScheduler schedulerOf(EventLoop thread) {
        return schedulers.computeIfAbsent(
                thread,
                _ -> new FairScheduler(System::nanoTime, (_, task) -> {
                    var _ = thread.schedule(task, 0, NANOSECONDS);
                }));
    }

    private FairScheduler strangersOf(EventLoop thread) {
        return strangers.computeIfAbsent(
                thread,
                _ -> RestingTimer.scheduler(System::nanoTime, (nanos, task) -> {
                    var _ = thread.schedule(task, nanos, NANOSECONDS);
                }));
    }

    @Override
    public HttpResponse serve(HttpService route, ServiceRequestContext context, HttpRequest request) throws Exception {
        Connection connection = of(context);
        long bytes = heapBytes(request);
        boolean tooDeep = !context.sessionProtocol().isMultiplex() && connection.exchanges.get() >= MOST_PIPELINED;
        if (tooDeep || !tryCharge(connection, context.path(), bytes)) {
            discardBody(request);
            disconnect(connection.channel);
            return HttpResponse.of(HttpStatus.SERVICE_UNAVAILABLE);
        }
        connection.exchanges.incrementAndGet();
        var _ = context.log().whenComplete().thenRun(() -> {
            connection.exchanges.decrementAndGet();
            budget.add(connection.client, Use.CONNECTIONS, -bytes);
        });
        return route.serve(context, request);
    }

    /// A probe may come from the same address as a crowd, so it may use that address's reserve.
    private boolean tryCharge(Connection connection, String path, long bytes) {
        return ConnectionPlaces.isForOperators(path)
                ? budget.tryChargeAdmitted(connection.client, Use.CONNECTIONS, bytes)
                : places.servesClients(connection) && budget.tryCharge(connection.client, Use.CONNECTIONS, bytes);
    }

    static long heapBytes(HttpRequest request) {
        long bytes = EXCHANGE_BYTES;
        for (var header : request.headers()) {
            bytes += HEAP_PER_HEADER
                    + header.getKey().length()
                    + 2L * header.getValue().length();
        }
        return bytes;
    }
}
