package io.landfall.server.budget;

import com.google.common.hash.Hashing;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicIntegerArray;

/// Gives a number of its own to each tenant that has a connection or a call open at this node, or whose requests other
/// nodes pass on to it. Any thread may call.
///
/// A tenant gets its hash if that is free, so that it usually has the same number at every node, and otherwise the next
/// that is. Only when all are taken do two tenants have one number, and so one share.
///
/// Between nodes a tenant goes by a *fingerprint* of its name. Nothing says when such a tenant has gone, so all their
/// numbers are taken back whenever none is free.
public final class TenantNumbers {
    private static final int NONE = -1;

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

    /// By number, and 0 for one that is free.
    private final AtomicIntegerArray fingerprints = new AtomicIntegerArray(ClientIds.TENANTS);

    /// The numbers of the open tenants, and of the others, by fingerprint.
    private final Map<Integer, Integer> local = new HashMap<>();

    private final Map<Integer, Integer> remote = new HashMap<>();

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
                local.remove(fingerprints.get(tenant.number), tenant.number);
                free(tenant.number);
            }
        }
    }

    /// What goes with that client's ID to another node.
    public int fingerprintOf(int client) {
        return fingerprints.get(ClientIds.tenant(client));
    }

    /// This node's ID for another node's client.
    public int translate(int client, int fingerprint) {
        return fingerprint == 0 || fingerprint == fingerprintOf(client)
                ? client
                : ClientIds.of(numberRemote(ClientIds.tenant(client), fingerprint), client);
    }

    private synchronized int numberRemote(int wanted, int fingerprint) {
        Integer known = local.containsKey(fingerprint) ? local.get(fingerprint) : remote.get(fingerprint);
        if (known != null) {
            return known;
        }
        int number = take(wanted, fingerprint);
        if (number == NONE) {
            return wanted;
        }
        remote.put(fingerprint, number);
        return number;
    }

    private Tenant number(String name) {
        int fingerprint = Hashing.murmur3_32_fixed().hashUnencodedChars(name).asInt();
        Integer known = remote.remove(fingerprint);
        int number = known != null ? known : take(ClientIds.hashOf(name), fingerprint);
        if (number == NONE) {
            return new Tenant(ClientIds.hashOf(name), false);
        }
        local.putIfAbsent(fingerprint, number);
        return new Tenant(number, true);
    }

    private int take(int wanted, int fingerprint) {
        if (taken.nextClearBit(1) == ClientIds.TENANTS) {
            remote.values().forEach(this::free);
            remote.clear();
        }
        int number = taken.nextClearBit(Math.max(1, wanted));
        if (number == ClientIds.TENANTS) {
            number = taken.nextClearBit(1);
        }
        if (number == ClientIds.TENANTS) {
            return NONE;
        }
        taken.set(number);
        fingerprints.set(number, fingerprint);
        return number;
    }

    private void free(int number) {
        taken.clear(number);
        fingerprints.set(number, 0);
    }
}
