package io.landfall.server.api;

import com.google.protobuf.Message;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import io.landfall.api.Failure;
import io.landfall.server.calls.Holding;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/// Serves a [StreamPosition] to one client. It asks for a page only once the client has taken the one before, so a slow
/// reader costs one page, which is charged to it. Each page is a call of its own, and is checked like any other.
final class StreamPump {
    /// The client's end.
    interface Sink {
        /// May be called on any thread.
        byte[] encode(StreamPosition from, Message page);

        /// Runs `more` when there is room for another page, and never if the client has gone.
        void send(byte[] page, Runnable more);

        void fail(Failure failure);
    }

    private static final long RETRY_MILLIS = 500;

    private final UnaryMethods methods;
    private final RequestAdmission admission;
    private final ServiceRequestContext context;
    private final OpenExchange exchange;
    private final RequestHeaders headers;
    private final Sink sink;
    private final PageSizer sizer = new PageSizer();
    private boolean begun;
    private boolean ended;

    StreamPump(UnaryMethods methods, RequestAdmission admission, ServiceRequestContext context, Sink sink) {
        this.methods = methods;
        this.admission = admission;
        this.context = context;
        this.sink = sink;
        exchange = OpenExchange.of(context);
        // A deadline is for the whole stream, not for each page.
        headers = context.request().headers().withMutations(all -> all.remove("grpc-timeout"));
        admission.pumps().add(this);
        var _ = context.log().whenComplete().thenRun(() -> admission.pumps().remove(this));
    }

    /// Completes once the socket has taken the stream's end, or the client has gone. Any thread may call.
    CompletableFuture<?> endSoon(Failure failure) {
        context.eventLoop().execute(() -> end(failure));
        return context.log().whenComplete();
    }

    private void end(Failure failure) {
        if (!ended) {
            ended = true;
            exchange.requester.leave();
            sink.fail(failure);
        }
    }

    void follow(StreamPosition feed) {
        if (!exchange.requester.isGone()) {
            var _ = methods.invoke(
                            feed.method(),
                            feed.request(sizer.mostEntries()),
                            headers,
                            exchange.requester,
                            0,
                            Holding.NONE)
                    .thenAccept(found -> {
                        Message page = Failures.unlessNoRoom(found, exchange.page);
                        long bytes = DecodedSizes.ofAnswer(found);
                        context.eventLoop().execute(() -> receive(feed, page, bytes));
                    });
        }
    }

    /// Overload slows a stream that has begun, and does not end it.
    ///
    /// @param bytes the size of the page that was found, even if there was no room for it
    private void receive(StreamPosition feed, Message page, long bytes) {
        if (!(page instanceof Failure failure)) {
            begun = true;
            StreamPosition next = feed.after(page);
            int entries = feed.entries(page);
            var _ = admission
                    .encode(context, DecodedSizes.ofAnswer(page), () -> sink.encode(feed, page))
                    .thenAcceptAsync(encoded -> send(encoded, entries, next), context.eventLoop());
        } else if (begun && failure.getCode() == Status.Code.RESOURCE_EXHAUSTED.value()) {
            followOnceThereIsRoom(feed, bytes);
        } else {
            end(failure);
        }
    }

    /// Reading a page again only to drop it would keep the store's threads busy for nothing.
    private void followOnceThereIsRoom(StreamPosition feed, long bytes) {
        Runnable look = () -> {
            if (exchange.requester.isGone() || exchange.page.tryResize(bytes)) {
                follow(feed);
            } else {
                followOnceThereIsRoom(feed, bytes);
            }
        };
        var _ = context.eventLoop().schedule(look, RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void send(byte[] page, int entries, StreamPosition next) {
        if (ended) {
            return;
        }
        int bytes = page.length;
        long sentNanos = System.nanoTime();
        exchange.sendingPage(bytes);
        sink.send(
                page,
                () -> exchange.afterWrite(() -> {
                    exchange.readerCaughtUp();
                    sizer.taken(entries, bytes, sentNanos, System.nanoTime());
                    var _ = exchange.page.tryResize(0);
                    follow(next);
                }));
    }
}
