package io.landfall.server.api;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServerBuilder;
import io.landfall.api.NodeStatus;
import io.landfall.server.watch.Readings;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/// The node's status for load balancers, for Prometheus and for people.
final class Monitoring {
    private static final MediaType PROMETHEUS = MediaType.parse("text/plain; version=0.0.4; charset=utf-8");

    private final Backend backend;

    Monitoring(Backend backend) {
        this.backend = backend;
    }

    void addTo(ServerBuilder server) {
        server.service("/healthz", showing(Monitoring::health));
        server.service(
                "/metrics",
                (context, _) -> HttpResponse.of(
                        backend.status(false).thenCompose(status -> metrics(status, context.eventLoop()))));
        ConsoleFiles.addTo(server);
    }

    private HttpService showing(Function<NodeStatus, HttpResponse> view) {
        return (context, _) -> HttpResponse.of(backend.status(false).thenApplyAsync(view, context.eventLoop()));
    }

    private static HttpResponse health(NodeStatus status) {
        return HttpResponse.of(
                status.getState() == NodeStatus.State.SERVING ? HttpStatus.OK : HttpStatus.SERVICE_UNAVAILABLE,
                MediaType.PLAIN_TEXT_UTF_8,
                status.getState() + "\n");
    }

    /// An empty node has a status, but nothing else to read.
    private CompletableFuture<HttpResponse> metrics(NodeStatus status, Executor thread) {
        return (status.getState() == NodeStatus.State.EMPTY
                        ? CompletableFuture.completedFuture(Readings.none())
                        : backend.front().readings())
                .thenApplyAsync(
                        readings -> HttpResponse.of(HttpStatus.OK, PROMETHEUS, Metrics.scrape(status, readings)),
                        thread);
    }
}
