package io.landfall.server.api;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.landfall.api.NodeStatus;
import io.landfall.server.budget.Coalescer;
import io.landfall.server.budget.Reservation;
import io.landfall.server.metrics.MetricsSnapshot;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// The node's status for load balancers, for Prometheus and for people.
final class Monitoring {
    private static final MediaType PROMETHEUS = MediaType.parse("text/plain; version=0.0.4; charset=utf-8");

    private final Backend backend;
    private final Coalescer<byte[]> scrapes = new Coalescer<>(this::scrape);

    Monitoring(Backend backend) {
        this.backend = backend;
    }

    void addTo(ServerBuilder server) {
        server.service("/healthz", showing(Monitoring::health));
        // A node that cannot trust itself stops. Killing one that only waits, for peers or its disk, would not help.
        server.service("/livez", (_, _) -> HttpResponse.of(HttpStatus.OK, MediaType.PLAIN_TEXT_UTF_8, "LIVE\n"));
        server.service("/metrics", (context, _) -> metrics(context));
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

    private HttpResponse metrics(ServiceRequestContext context) {
        Reservation memory = OpenExchange.of(context).call;
        return HttpResponse.of(scrapes.get()
                .thenApply(text -> memory.tryResize(2L * text.length)
                        ? HttpResponse.of(HttpStatus.OK, PROMETHEUS, text)
                        : HttpApi.respond(Failures.noRoom().toFailure()).toHttpResponse()));
    }

    /// An empty node has a status, but nothing else to read. The text is made off the loops and the API's threads.
    private CompletableFuture<byte[]> scrape() {
        return backend.status(false)
                .thenCompose(status -> (status.getState() == NodeStatus.State.EMPTY
                                ? CompletableFuture.completedFuture(MetricsSnapshot.none())
                                : backend.nodeService().readings())
                        .thenApplyAsync(readings -> PrometheusMetrics.scrape(status, readings)));
    }
}
