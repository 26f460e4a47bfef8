package io.landfall.server.api;

import com.google.protobuf.Message;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.landfall.api.Failure;

/// Serves a [Feed] to one client. It asks for a page only once the client has taken the one before, so a slow reader
/// costs one page of memory. Each page is a call of its own, and is checked like any other.
final class Follower {
    /// The client's end. All is called on the connection's thread.
    interface Sink {
        /// Runs `more` when there is room for another page, and never if the client has gone.
        void send(Feed from, Message page, Runnable more);

        void fail(Failure failure);
    }

    private final Methods methods;
    private final ServiceRequestContext context;
    private final RequestHeaders headers;
    private final Sink sink;

    Follower(Methods methods, ServiceRequestContext context, Sink sink) {
        this.methods = methods;
        this.context = context;
        this.sink = sink;
        // A deadline is for the whole stream, not for each page.
        headers = context.request().headers().withMutations(all -> all.remove("grpc-timeout"));
    }

    void follow(Feed feed) {
        var _ = methods.invoke(feed.method(), feed.request(), headers)
                .thenAcceptAsync(
                        page -> {
                            if (page instanceof Failure failure) {
                                sink.fail(failure);
                            } else {
                                sink.send(feed, page, () -> follow(feed.after(page)));
                            }
                        },
                        context.eventLoop());
    }
}
