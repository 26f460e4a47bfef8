package io.landfall.server.budget;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/// Gives each tenant that has a connection or a call open at this node a number of its own. Any thread may call.
///
/// A tenant gets its hash if that is free, so that it usually has the same number at every node, and otherwise the next
/// that is. Only when all are taken do two tenants have one number, and so one share.
public final class TenantNumbers {
    private static final class Tenant {
        final int number;
        final boolean ownsIt;
        int uses;

        Tenant(int number, boolean ownsIt) {
            this.number = number;
            this.ownsIt = ownsIt;
        }
    }

    private final Map<String, Tenant> open = new HashMap<>();
    private final BitSet taken = new BitSet(ClientIds.TENANTS);

    /// Returns the client's ID. Call [#release] once for each call of this.
    public synchronized int acquire(String name, int connection) {
        Tenant tenant = open.computeIfAbsent(name, this::number);
        tenant.uses++;
        return ClientIds.of(tenant.number, connection);
    }

    public synchronized void release(String name) {
        Tenant tenant = open.get(name);
        if (tenant != null && --tenant.uses == 0) {
            open.remove(name);
            if (tenant.ownsIt) {
                taken.clear(tenant.number);
            }
        }
    }

    private Tenant number(String name) {
        int hash = ClientIds.hashOf(name);
        int free = taken.nextClearBit(hash);
        if (free == ClientIds.TENANTS) {
            free = taken.nextClearBit(1);
        }
        if (free == ClientIds.TENANTS) {
            return new Tenant(hash, false);
        }
        taken.set(free);
        return new Tenant(free, true);
    }
}
