package io.landfall.server.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.server.budget.ClientIds;
import java.util.Arrays;
import java.util.BitSet;

/// Who has lately asked for a node's credits, and who has had to wait for them. The [Door]'s lock guards it.
final class Shares {
    private static final long PERIOD_NANOS = SECONDS.toNanos(1);

    private static final class Period {
        /// The connections that have waited, how many of those each tenant has, and how many tenants have any.
        final BitSet connections = new BitSet(ClientIds.CONNECTIONS);

        final int[] connectionsByTenant = new int[ClientIds.TENANTS];
        int tenants;

        void clear() {
            connections.clear();
            Arrays.fill(connectionsByTenant, 0);
            tenants = 0;
        }
    }

    /// Each tenant's credits in this period and the last.
    private static final class Tally {
        private final int[] inPresent = new int[ClientIds.TENANTS];
        private final int[] inLast = new int[ClientIds.TENANTS];
        private int most;

        void add(int client, int credits) {
            inPresent[ClientIds.tenant(client)] += credits;
            most = Math.max(most, of(client));
        }

        boolean isUnderHalfTheMost(int client) {
            return of(client) < most / 2;
        }

        void endPeriod() {
            System.arraycopy(inPresent, 0, inLast, 0, inLast.length);
            Arrays.fill(inPresent, 0);
            most = Arrays.stream(inLast).max().orElseThrow();
        }

        private int of(int client) {
            return inPresent[ClientIds.tenant(client)] + inLast[ClientIds.tenant(client)];
        }
    }

    private final Tally asked = new Tally();
    private final Tally taken = new Tally();
    private Period present = new Period();
    private Period last = new Period();
    private long sinceNanos;

    Shares(long nowNanos) {
        sinceNanos = nowNanos;
    }

    void advance(long nowNanos) {
        if (nowNanos - sinceNanos >= PERIOD_NANOS) {
            endPeriod();
            if (nowNanos - sinceNanos >= 2 * PERIOD_NANOS) {
                endPeriod();
            }
            sinceNanos = nowNanos;
        }
    }

    private void endPeriod() {
        Period spare = last;
        spare.clear();
        last = present;
        present = spare;
        asked.endPeriod();
        taken.endPeriod();
    }

    void asked(int client, int credits) {
        asked.add(client, credits);
    }

    void took(int client, int credits) {
        taken.add(client, credits);
    }

    void waited(int client) {
        if (!present.connections.get(ClientIds.connection(client))) {
            present.connections.set(ClientIds.connection(client));
            present.tenants += present.connectionsByTenant[ClientIds.tenant(client)]++ == 0 ? 1 : 0;
        }
    }

    /// Whether its tenant has asked for under half as many credits as the busiest.
    boolean isModest(int client) {
        return asked.isUnderHalfTheMost(client);
    }

    /// Whether its tenant has been given under half as many as another, whose calls may all be going first.
    boolean isPassedOver(int client) {
        return taken.isUnderHalfTheMost(client);
    }

    /// Credits are divided only among those who have waited for them, first by tenant and then by connection. So an
    /// idle client takes nothing from a busy one.
    int shareOf(int client, int credits) {
        int tenant = ClientIds.tenant(client);
        int tenants = Math.max(1, Math.max(present.tenants, last.tenants));
        int connections = Math.max(1, Math.max(present.connectionsByTenant[tenant], last.connectionsByTenant[tenant]));
        return Math.ceilDiv(credits, tenants * connections);
    }
}
