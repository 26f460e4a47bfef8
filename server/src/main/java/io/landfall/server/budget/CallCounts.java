package io.landfall.server.budget;

/// How many calls each client has in flight on one loop. Use it on that loop.
public final class CallCounts {
    private final int[] byTenant = new int[ClientIds.TENANTS];
    private final int[] byConnection = new int[ClientIds.CONNECTIONS];
    private int tenants;
    private int connections;

    public void begin(int client) {
        tenants += byTenant[ClientIds.tenant(client)]++ == 0 ? 1 : 0;
        connections += byConnection[ClientIds.connection(client)]++ == 0 ? 1 : 0;
    }

    public void end(int client) {
        tenants -= --byTenant[ClientIds.tenant(client)] == 0 ? 1 : 0;
        connections -= --byConnection[ClientIds.connection(client)] == 0 ? 1 : 0;
    }

    /// Whether the client's tenant or its connection has less than half of an even share of the limit.
    public boolean isModest(int client, int limit) {
        return 2L * byTenant[ClientIds.tenant(client)] * tenants < limit
                || 2L * (byConnection[ClientIds.connection(client)] + 1) * connections < limit;
    }
}
