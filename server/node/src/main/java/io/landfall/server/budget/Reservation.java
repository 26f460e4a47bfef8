package io.landfall.server.budget;

import io.landfall.server.budget.MemoryBudget.Use;

/// A charge to the [MemoryBudget] that changes as its request is received, decoded and answered. Any thread may call.
///
/// Closing it is final, so a step that finishes after its request was cancelled cannot leak a charge.
public final class Reservation implements AutoCloseable {
    private final MemoryBudget budget;
    private final int client;
    private final Use whileSmall;
    private final Use onceBulk;
    private final boolean admitted;
    private long bytes;
    private boolean closed;

    public Reservation(MemoryBudget budget, int client, Use whileSmall, Use onceBulk) {
        this(budget, client, whileSmall, onceBulk, false);
    }

    private Reservation(MemoryBudget budget, int client, Use whileSmall, Use onceBulk, boolean admitted) {
        this.admitted = admitted;
        this.budget = budget;
        this.client = client;
        this.whileSmall = whileSmall;
        this.onceBulk = onceBulk;
    }

    /// For a call or its answer.
    public static Reservation forCall(MemoryBudget budget, int client) {
        return new Reservation(budget, client, Use.SMALL_CALLS, Use.BULK_CALLS);
    }

    /// For a call that a gateway has admitted, or its answer.
    ///
    /// @param chargedBytes what the budget has been charged for it so far, which this takes over
    public static Reservation forAdmittedCall(MemoryBudget budget, int client, long chargedBytes) {
        Reservation reservation = new Reservation(budget, client, Use.SMALL_CALLS, Use.BULK_CALLS, true);
        reservation.bytes = chargedBytes;
        return reservation;
    }

    /// For what something that has been admitted holds, whatever its size.
    public static Reservation admitted(MemoryBudget budget, int client, Use use) {
        return new Reservation(budget, client, use, use, true);
    }

    /// Says whether the charge is now this much. If it is not, it is unchanged. Shrinking always works until it
    /// closes.
    public synchronized boolean tryResize(long newBytes) {
        if (closed) {
            return false;
        }
        if (bytes > 0) {
            budget.add(client, use(bytes), -bytes);
        }
        if (newBytes > bytes && tryCharge(newBytes)) {
            bytes = newBytes;
            return true;
        }
        bytes = Math.min(bytes, newBytes);
        if (bytes > 0) {
            budget.add(client, use(bytes), bytes);
        }
        return bytes == newBytes;
    }

    public synchronized boolean tryGrow(long moreBytes) {
        return tryResize(bytes + moreBytes);
    }

    @Override
    public synchronized void close() {
        var _ = tryResize(0);
        closed = true;
    }

    private boolean tryCharge(long size) {
        return admitted ? budget.tryChargeAdmitted(client, use(size), size) : budget.tryCharge(client, use(size), size);
    }

    private Use use(long size) {
        return MemoryBudget.isBulk(size) ? onceBulk : whileSmall;
    }
}
