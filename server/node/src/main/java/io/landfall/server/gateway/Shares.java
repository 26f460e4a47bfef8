package io.landfall.server.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.server.budget.ClientIds;
import java.util.Arrays;
import java.util.BitSet;

/// Who has lately asked for a node's credits, and who has had to wait for them. The [Door]'s lock guards it.
final class Shares {
    private static final long PERIOD_NANOS = SECONDS.toNanos(1);

    private static final class Period {
        final int[] callsByTenant = new int[ClientIds.TENANTS];

        /// The connections that have waited, how many of those each tenant has, and how many tenants have any.
        final BitSet connections = new BitSet(ClientIds.CONNECTIONS);

        final int[] connectionsByTenant = new int[ClientIds.TENANTS];
        int tenants;

        void clear() {
            Arrays.fill(callsByTenant, 0);
            connections.clear();
            Arrays.fill(connectionsByTenant, 0);
            tenants = 0;
        }
    }

    private Period present = new Period();
    private Period last = new Period();
    private long sinceNanos;

    /// Of any one tenant, in both periods.
    private int mostCalls;

    Shares(long nowNanos) {
        sinceNanos = nowNanos;
    }

    void advance(long nowNanos) {
        if (nowNanos - sinceNanos >= PERIOD_NANOS) {
            Period spare = last;
            spare.clear();
            last = present;
            present = spare;
            if (nowNanos - sinceNanos >= 2 * PERIOD_NANOS) {
                last.clear();
            }
            sinceNanos = nowNanos;
            mostCalls = Arrays.stream(last.callsByTenant).max().orElseThrow();
        }
    }

    void called(int client) {
        present.callsByTenant[ClientIds.tenant(client)]++;
        mostCalls = Math.max(mostCalls, callsOf(client));
    }

    void waited(int client) {
        if (!present.connections.get(ClientIds.connection(client))) {
            present.connections.set(ClientIds.connection(client));
            present.tenants += present.connectionsByTenant[ClientIds.tenant(client)]++ == 0 ? 1 : 0;
        }
    }

    /// Whether its tenant has made under half as many calls as the busiest.
    boolean isModest(int client) {
        return callsOf(client) < mostCalls / 2;
    }

    /// Credits are divided only among those who have waited for them, first by tenant and then by connection. So an
    /// idle client takes nothing from a busy one.
    int shareOf(int client, int credits) {
        int tenant = ClientIds.tenant(client);
        int tenants = Math.max(1, Math.max(present.tenants, last.tenants));
        int connections = Math.max(1, Math.max(present.connectionsByTenant[tenant], last.connectionsByTenant[tenant]));
        return Math.ceilDiv(credits, tenants * connections);
    }

    private int callsOf(int client) {
        return present.callsByTenant[ClientIds.tenant(client)] + last.callsByTenant[ClientIds.tenant(client)];
    }
}
