package io.landfall.server.api;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.common.util.concurrent.RateLimiter;
import com.sun.management.UnixOperatingSystemMXBean;
import io.grpc.health.v1.HealthGrpc;
import io.landfall.api.AdminGrpc;
import io.landfall.server.api.ConnectionAccounting.Connection;
import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.budget.MemoryBudget.Use;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Decides which connections a node keeps. Call on the connection's thread.
///
/// Nobody knows what a connection is for until its first request. So one that finds no ordinary place gets one of a
/// few *spare* ones, which serve only probes and operators. A newcomer there pushes out the oldest that has no call
/// open. A connection in an ordinary place is never closed to make room.
final class ConnectionPlaces {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionPlaces.class);

    private static final int MOST_SPARE = 64;

    /// Not the health service's `Watch`, which any client may hold open for ever.
    private static final Set<String> PROBES = Set.of(
            "/livez",
            "/healthz",
            "/metrics",
            "/v1/status",
            "/" + HealthGrpc.getCheckMethod().getFullMethodName());

    private static final String ADMIN_CALLS = "/" + AdminGrpc.SERVICE_NAME + "/";

    private final MemoryBudget budget;
    private final int connectionBytes;
    private final int mostSpare;
    private final int mostOrdinary;
    private final String remedy;
    private final AtomicInteger ordinary = new AtomicInteger();
    private final RateLimiter warnings = RateLimiter.create(1.0 / MINUTES.toSeconds(1));

    /// Oldest first.
    private final Set<Connection> spare = new LinkedHashSet<>();

    ConnectionPlaces(MemoryBudget budget, int connectionBytes) {
        this.budget = budget;
        this.connectionBytes = connectionBytes;
        // A node that cannot open a file for its log or its store has to stop.
        long byFiles = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount() / 2
                : Long.MAX_VALUE;
        // Each of many addresses is within its share, and together they would leave nothing for calls.
        long byMemory = budget.capacityBytes() / 2 / connectionBytes;
        int most = Math.clamp(Math.min(byFiles, byMemory), 3, Integer.MAX_VALUE);
        mostSpare = Math.clamp(most / 16, 1, MOST_SPARE);
        mostOrdinary = most - 2 * mostSpare;
        remedy = byFiles < byMemory ? "raise its limit on open files" : "give it a larger heap";
    }

    static boolean isForOperators(String path) {
        return path.startsWith(ADMIN_CALLS) || PROBES.contains(path);
    }

    /// Leaves room for newcomers beside the connections that they are pushing out.
    int mostSockets() {
        return mostOrdinary + 2 * mostSpare;
    }

    /// Says whether a new connection may stay. It then holds its place until it closes.
    boolean seat(Connection connection) {
        if (!takeOrdinary(connection)) {
            warn(connection);
            if (!budget.tryChargeAdmitted(connection.client(), Use.CONNECTIONS, connectionBytes)) {
                return false;
            }
            connection.isSpare().set(true);
            queue(connection);
        }
        connection.channel().closeFuture().addListener(_ -> {
            if (connection.isSpare().get()) {
                leaveSpare(connection);
            } else {
                ordinary.decrementAndGet();
                budget.add(connection.client(), Use.CONNECTIONS, -connectionBytes);
            }
        });
        return true;
    }

    /// Says whether it has an ordinary place, or has now moved to one.
    boolean servesClients(Connection connection) {
        if (connection.isSpare().get() && connection.channel().isOpen() && takeOrdinary(connection)) {
            connection.isSpare().set(false);
            leaveSpare(connection);
        }
        return !connection.isSpare().get();
    }

    private boolean takeOrdinary(Connection connection) {
        if (ordinary.incrementAndGet() <= mostOrdinary
                && budget.tryCharge(connection.client(), Use.CONNECTIONS, connectionBytes)) {
            return true;
        }
        ordinary.decrementAndGet();
        return false;
    }

    private synchronized void leaveSpare(Connection connection) {
        spare.remove(connection);
        budget.add(connection.client(), Use.CONNECTIONS, -connectionBytes);
    }

    private synchronized void queue(Connection connection) {
        spare.add(connection);
        if (spare.size() > mostSpare) {
            spare.stream()
                    .filter(each -> each.exchanges().get() == 0)
                    .findFirst()
                    .ifPresent(oldest -> {
                        spare.remove(oldest);
                        oldest.channel().eventLoop().execute(() -> pushOut(oldest));
                    });
        }
    }

    /// Only its own thread can be sure that no call has begun since it was chosen.
    private void pushOut(Connection connection) {
        if (connection.isSpare().get() && connection.channel().isOpen()) {
            if (connection.exchanges().get() == 0) {
                ConnectionAccounting.cut(connection.channel());
            } else {
                queue(connection);
            }
        }
    }

    private void warn(Connection connection) {
        if (!warnings.tryAcquire()) {
            return;
        }
        if (ordinary.get() >= mostOrdinary) {
            LOG.warn(
                    "This node has all the {} connections that it takes, so new ones serve only probes and operators."
                            + " Have clients keep fewer open, or {}.",
                    mostOrdinary,
                    remedy);
        } else {
            LOG.warn(
                    "There is no memory for another connection from {}, so its new ones serve only probes and operators."
                            + " Have it keep fewer open, or give this node a larger heap.",
                    connection.address());
        }
    }
}
