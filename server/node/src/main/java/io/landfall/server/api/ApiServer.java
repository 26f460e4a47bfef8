package io.landfall.server.api;

import com.google.common.base.Throwables;
import com.linecorp.armeria.server.Route;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceConfig;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.protobuf.services.HealthStatusManager;
import io.landfall.api.LandfallGrpc;
import io.landfall.security.KeyFolder;
import io.landfall.server.auth.Authenticator;
import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.common.ApiException;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/// gRPC, HTTP/JSON and the monitoring pages, all on one port.
public final class ApiServer implements AutoCloseable {
    static final int MOST_REQUEST_BYTES = 4 << 20;

    /// What an HTTP/2 client may send ahead of what the node has read.
    static final int WINDOW_BYTES = 1 << 20;

    private static final int MOST_DISCARDED_BYTES = 20 << 20;

    private final Server server;
    private final EventLoopGroup workers;
    private final RequestAdmission admission;

    private ApiServer(Server server, EventLoopGroup workers, RequestAdmission admission) {
        this.admission = admission;
        this.workers = workers;
        this.server = server;
    }

    /// @throws IOException if the address cannot be bound
    public static ApiServer start(
            InetSocketAddress address, ApiSettings apiSettings, int threads, MemoryBudget budget, Backend backend)
            throws IOException {
        EventLoopGroup workers = new ApiThreads(threads);
        ServerBuilder builder = Server.builder()
                .workerGroup(workers, false)
                .meterRegistry(new CompositeMeterRegistry())
                .disableServerHeader()
                // Reading past the limit lets the error reach a client that is still sending.
                .maxRequestLength(MOST_DISCARDED_BYTES)
                .idleTimeout(Duration.ofMinutes(5))
                .pingInterval(Duration.ofSeconds(30))
                .http2InitialConnectionWindowSize(WINDOW_BYTES)
                .http2InitialStreamWindowSize(WINDOW_BYTES);
        KeyFolder keys = apiSettings.keys();
        Authenticator authenticator =
                new Authenticator(keys == null ? null : keys.tokens(), backend, backend.auditTrail());
        UnaryMethods methods = new UnaryMethods(backend, authenticator);
        HealthStatusManager health = new HealthStatusManager();
        setHealth(health, false);
        RequestAdmission admission = new RequestAdmission(budget, threads, apiSettings.requestPatience());
        new GrpcApi(backend, methods, authenticator, admission).addTo(builder, health.getHealthService());
        new HttpApi(methods, admission).addTo(builder);
        new Monitoring(backend).addTo(builder);
        // Each of these wraps all that came before it.
        builder.decorator(admission);
        new RequestFilter(apiSettings, authenticator, backend).addTo(builder, address);
        builder.decorator(new SignatureChecks(authenticator));
        builder.decorator(SessionReset::serve);
        new ConnectionAccounting(budget, keys != null, backend::beatNanos).addTo(builder);
        Server server = builder.build();
        try {
            server.start().join();
        } catch (CompletionException e) {
            throw new IOException(Throwables.getRootCause(e).getMessage(), e);
        }
        var _ = workers.scheduleWithFixedDelay(() -> refreshHealth(health, backend), 0, 1, TimeUnit.SECONDS);
        return new ApiServer(server, workers, admission);
    }

    private static void refreshHealth(HealthStatusManager health, Backend backend) {
        var _ = backend.status(false).thenAccept(status -> setHealth(health, Readiness.servesAll(status)));
    }

    private static void setHealth(HealthStatusManager health, boolean serving) {
        ServingStatus status = serving ? ServingStatus.SERVING : ServingStatus.NOT_SERVING;
        health.setStatus(HealthStatusManager.SERVICE_NAME_ALL_SERVICES, status);
        health.setStatus(LandfallGrpc.SERVICE_NAME, status);
    }

    /// Tells the client of each followed stream why it ends. Completes once that has left for each.
    public CompletableFuture<Void> endStreams(ApiException why) {
        return CompletableFuture.allOf(admission.pumps().stream()
                .map(pump -> pump.endSoon(why.toFailure()))
                .toArray(CompletableFuture<?>[]::new));
    }

    public int port() {
        return server.activeLocalPort();
    }

    /// The pattern of every route, gRPC's too.
    List<Route> routes() {
        return server.serviceConfigs().stream().map(ServiceConfig::route).toList();
    }

    /// Does not wait.
    @Override
    public void close() {
        var _ = server.stop().thenRun(() -> {
            var _ = workers.shutdownGracefully();
            admission.close();
        });
    }
}
