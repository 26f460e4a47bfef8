package io.landfall.server.budget;

/// How many calls each client has in flight on one loop. Use it on that loop.
public final class CallCounts {
    private final int[] byTenant = new int[ClientIds.TENANTS];
    private final int[] connectionsByTenant = new int[ClientIds.TENANTS];
    private final int[] byConnection = new int[ClientIds.CONNECTIONS];

    /// Two tenants' connections can share a counter. It then counts as a connection of whichever began first.
    private final short[] tenantByConnection = new short[ClientIds.CONNECTIONS];

    private int tenants;

    public void begin(int client) {
        int tenant = ClientIds.tenant(client);
        int connection = ClientIds.connection(client);
        tenants += byTenant[tenant]++ == 0 ? 1 : 0;
        if (byConnection[connection]++ == 0) {
            tenantByConnection[connection] = (short) tenant;
            connectionsByTenant[tenant]++;
        }
    }

    public void end(int client) {
        int connection = ClientIds.connection(client);
        tenants -= --byTenant[ClientIds.tenant(client)] == 0 ? 1 : 0;
        if (--byConnection[connection] == 0) {
            connectionsByTenant[tenantByConnection[connection]]--;
        }
    }

    /// How many have calls in flight.
    public int tenants() {
        return tenants;
    }

    public int ofTenant(int client) {
        return byTenant[ClientIds.tenant(client)];
    }

    /// Whether the client's connection has less than half of an even share of its tenant's limit.
    public boolean isModest(int client, int limit) {
        return 2L * (byConnection[ClientIds.connection(client)] + 1) * connectionsByTenant[ClientIds.tenant(client)]
                < limit;
    }
}
