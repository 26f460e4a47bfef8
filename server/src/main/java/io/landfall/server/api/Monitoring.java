package io.landfall.server.api;

import com.google.common.html.HtmlEscapers;
import com.google.protobuf.TextFormat;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServerBuilder;
import io.landfall.api.NodeStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;

/// The node's status for load balancers, for Prometheus and for people.
final class Monitoring {
    private static final MediaType PROMETHEUS = MediaType.parse("text/plain; version=0.0.4; charset=utf-8");

    private final Host host;

    Monitoring(Host host) {
        this.host = host;
    }

    void addTo(ServerBuilder server) {
        server.service("/healthz", showing(Monitoring::health));
        server.service("/metrics", showing(status -> HttpResponse.of(PROMETHEUS, metrics(status))));
        server.service("/", showing(status -> HttpResponse.of(MediaType.HTML_UTF_8, page(status))));
    }

    private HttpService showing(Function<NodeStatus, HttpResponse> view) {
        return (context, _) -> HttpResponse.of(host.status(false).thenApplyAsync(view, context.eventLoop()));
    }

    private static HttpResponse health(NodeStatus status) {
        return HttpResponse.of(
                status.getState() == NodeStatus.State.SERVING ? HttpStatus.OK : HttpStatus.SERVICE_UNAVAILABLE,
                MediaType.PLAIN_TEXT_UTF_8,
                status.getState() + "\n");
    }

    /// A registry for each scrape, so that all its numbers are from one status.
    private static String metrics(NodeStatus status) {
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        try {
            for (NodeStatus.State state : NodeStatus.State.values()) {
                if (state != NodeStatus.State.UNRECOGNIZED && state.getNumber() > 0) {
                    Gauge.builder("landfall.state", () -> state == status.getState() ? 1 : 0)
                            .tag("state", state.name().toLowerCase(Locale.ROOT))
                            .register(registry);
                }
            }
            gauge(registry, "collections", status.getCollections());
            gauge(registry, "ledger.shards", status.getLedgerShards());
            gauge(registry, "groups.held", status.getGroupsHeld());
            gauge(registry, "groups.led", status.getGroupsLed());
            gauge(registry, "groups.without.leader", status.getGroupsWithoutLeader());
            gauge(registry, "groups.catching.up", status.getGroupsCatchingUp());
            gauge(registry, "groups.moving", status.getGroupsMoving());
            gauge(registry, "waiting.for", status.getWaitingForCount());
            gauge(registry, "open.transactions", status.getOpenTransactions());
            gauge(registry, "open.parts", status.getOpenParts());
            registry.counter("landfall.cpu.seconds").increment(status.getCpuMillis() / 1000.0);
            status.getCountersMap()
                    .forEach((event, count) ->
                            registry.counter("landfall.events", "event", event).increment(count.doubleValue()));
            return registry.scrape();
        } finally {
            registry.close();
        }
    }

    private static void gauge(PrometheusMeterRegistry registry, String name, long value) {
        Gauge.builder("landfall." + name, () -> value).register(registry);
    }

    private static String page(NodeStatus status) {
        String routes = HttpApi.ROUTES.stream()
                .map(route -> "%-5s%-40s%s".formatted(route.verb(), route.path(), route.method()))
                .collect(Collectors.joining("\n"));
        return """
                <!doctype html>
                <html lang="en">
                <meta charset="utf-8">
                <meta name="color-scheme" content="light dark">
                <title>Landfall</title>
                <body style="font-family: system-ui; max-width: 48rem; margin: 2rem auto">
                <h1>Landfall: %s</h1>
                <p><a href="/v1/status?groups=true">Status</a> · <a href="/v1/collections">Collections</a> ·
                <a href="/v1/partials">Partials</a> · <a href="/metrics">Metrics</a> · <a href="/healthz">Health</a>
                <h2>Routes</h2>
                <pre>%s</pre>
                <h2>This node</h2>
                <pre>%s</pre>
                </html>
                """.formatted(
                        status.getState(),
                        routes,
                        HtmlEscapers.htmlEscaper().escape(TextFormat.printer().printToString(status)));
    }
}
