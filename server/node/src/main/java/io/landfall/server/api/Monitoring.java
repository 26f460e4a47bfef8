package io.landfall.server.api;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Consumer;
import io.landfall.api.ListConsumersRequest;
import io.landfall.api.NodeStatus;
import io.landfall.server.budget.Coalescer;
import io.landfall.server.budget.Reservation;
import io.landfall.server.consumers.ConsumerCalls;
import io.landfall.server.metrics.MetricsSnapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/// The node's status for load balancers, for Prometheus and for people.
final class Monitoring {
    private static final MediaType PROMETHEUS = MediaType.parse("text/plain; version=0.0.4; charset=utf-8");

    private static final int CONSUMERS_MILLIS = 1_500;

    private final Backend backend;
    private final Coalescer<byte[]> scrapes = new Coalescer<>(this::scrape);

    Monitoring(Backend backend) {
        this.backend = backend;
    }

    void addTo(ServerBuilder server) {
        server.service("/healthz", (context, _) -> health(context));
        // A node that cannot trust itself stops. Killing one that only waits, for peers or its disk, would not help.
        server.service("/livez", (_, _) -> HttpResponse.of(HttpStatus.OK, MediaType.PLAIN_TEXT_UTF_8, "LIVE\n"));
        server.service("/metrics", (context, _) -> metrics(context));
        ConsoleFiles.addTo(server);
    }

    private HttpResponse health(ServiceRequestContext context) {
        boolean mostWillDo = "most".equals(context.queryParam("groups"));
        return HttpResponse.of(backend.status(false)
                .thenApplyAsync(
                        status -> {
                            boolean isReady = mostWillDo ? Readiness.servesMost(status) : Readiness.servesAll(status);
                            return HttpResponse.of(
                                    isReady ? HttpStatus.OK : HttpStatus.SERVICE_UNAVAILABLE,
                                    MediaType.PLAIN_TEXT_UTF_8,
                                    Readiness.describe(status) + "\n");
                        },
                        context.eventLoop()));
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
                        .thenCombineAsync(
                                consumers(status),
                                (readings, consumers) -> PrometheusMetrics.scrape(status, readings, consumers)));
    }

    /// Only the directory's members ask, so that a scrape of every node costs the same in a cluster of any size.
    private CompletableFuture<List<Consumer>> consumers(NodeStatus status) {
        if (!status.getHoldsDirectory()
                || !ConsumerCalls.anyIn(backend.nodeService().catalog())) {
            return CompletableFuture.completedFuture(List.of());
        }
        CompletableFuture<Answer> found = new CompletableFuture<>();
        Call list = Call.newBuilder()
                .setDeadlineMillis(CONSUMERS_MILLIS)
                .setListConsumers(ListConsumersRequest.getDefaultInstance())
                .build();
        backend.nodeService().call(List.of(list), found::complete);
        // A node whose loop hangs must still be scraped.
        return found.completeOnTimeout(Answer.getDefaultInstance(), 2 * CONSUMERS_MILLIS, TimeUnit.MILLISECONDS)
                .thenApply(answer -> answer.getConsumers().getConsumersList());
    }
}
