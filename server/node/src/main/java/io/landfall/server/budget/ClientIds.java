package io.landfall.server.budget;

/// Numbers the clients that a node's resources are shared between. An ID names a *tenant*, which is a token or else a
/// source address, and one of its connections. It travels with a request, so that leaders can be fair too.
///
/// Both numbers index tables of a fixed size, so a leader allocates nothing for a client. [TenantNumbers] keeps a
/// gateway's tenants apart.
public final class ClientIds {
    public static final int TENANTS = 1 << 12;
    public static final int CONNECTIONS = 1 << 14;

    private static final int GOLDEN_RATIO = 0x9E3779B9;

    private ClientIds() {}

    /// The ID that the client has unless another tenant was first to its number.
    public static int of(String tenant, int connection) {
        return of(hashOf(tenant), connection);
    }

    static int of(int tenant, int connection) {
        return tenant * CONNECTIONS + Math.floorMod(connection, CONNECTIONS);
    }

    /// Never 0, which is kept for the node's own work.
    static int hashOf(String tenant) {
        return 1 + Math.floorMod((tenant.hashCode() * GOLDEN_RATIO) >>> 8, TENANTS - 1);
    }

    /// Below [#TENANTS].
    public static int tenant(int client) {
        return Math.floorMod(client / CONNECTIONS, TENANTS);
    }

    /// Below [#CONNECTIONS].
    public static int connection(int client) {
        return Math.floorMod(client + tenant(client) * GOLDEN_RATIO, CONNECTIONS);
    }
}
