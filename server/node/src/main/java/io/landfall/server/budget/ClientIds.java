package io.landfall.server.budget;

/// Numbers the clients that a node's resources are shared between. An ID names a *tenant*, which is a token or else a
/// source address, and one of its connections. It travels with a request, so that leaders can be fair too.
///
/// Tenants and connections are hashed into tables of a fixed size, as in stochastic fair queueing. So nothing is
/// allocated or cleaned up for a client, and two that collide merely have one share between them.
public final class ClientIds {
    public static final int TENANTS = 1 << 12;
    public static final int CONNECTIONS = 1 << 14;

    private static final int GOLDEN_RATIO = 0x9E3779B9;

    private ClientIds() {}

    /// The same tenant gets the same number at every node. It is never 0, which is kept for the node's own work.
    public static int of(String tenant, int connection) {
        int number = 1 + Math.floorMod((tenant.hashCode() * GOLDEN_RATIO) >>> 8, TENANTS - 1);
        return number * CONNECTIONS + Math.floorMod(connection, CONNECTIONS);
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
