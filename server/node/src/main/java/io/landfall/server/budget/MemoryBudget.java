package io.landfall.server.budget;

import io.landfall.api.Throttle;
import io.landfall.core.runtime.MemoryAccount;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/// The heap that a node's requests, staged parts, answers and unsaved writes may occupy together. Any thread may
/// call.
///
/// Clients share three quarters of it under one rule, the dynamic threshold of shared-memory switches: **nobody may
/// hold more than they leave free**. One greedy client therefore gets half at most, `n` of them get `1 / (n + 1)`
/// each, and a modest client always finds room, without any quota being configured. The rule applies to each tenant
/// and again to each of its connections, and to each [Use] separately, so a tenant's import leaves room for its own
/// bookings.
///
/// Work that has been admitted may go beyond that, into a reserve, so that a client which is refused new work can
/// still finish what it has begun. The budget is a safety limit and no signal: clients slow down long before they
/// reach it.
///
/// The last quarter is for unsaved writes alone, so that no client can keep a replica from applying its log.
public final class MemoryBudget implements MemoryAccount {
    /// What memory is held for.
    public enum Use {
        /// Open connections and HTTP exchanges.
        CONNECTIONS,
        /// What sessions have received and not yet decoded.
        SESSIONS,
        /// Large requests that are arriving, or waiting to be decoded.
        UPLOADS,
        SMALL_CALLS,
        /// Requests, parts and answers of more than [#BULK_BYTES].
        BULK_CALLS,
        /// Such pages of followed streams. A slow reader holds one all the time, where a call soon gives it back.
        STREAMS
    }

    /// Work that occupies more than this is *bulk*. It waits behind small work, and has a smaller share.
    public static final long BULK_BYTES = 128 << 10;

    /// The rest of the heap is for the store's key filters, the tails of the Raft logs, the few large requests that
    /// are being parsed or read at any moment, and the collector.
    private static final int HEAP_PER_BUDGET_BYTE = 4;

    /// Admitted work may hold this many times what it leaves free. That also bounds a client that only claims to
    /// have begun.
    private static final int RESERVE_FACTOR = 2;

    /// For each use, unless the tenant is alone. All that it holds is work that others must queue behind.
    private static final long MOST_IN_COMPANY = 32 << 20;

    /// A group loads up to 2 MiB of long rows at a time, uncharged. All together hold an eighth as much as the budget.
    private static final long BUDGET_PER_LOADER = 16 << 20;

    private static final int USES = Use.values().length;

    private final long forClients;
    private final long forUnsaved;
    private final AtomicLong used = new AtomicLong();
    private final AtomicLong unsaved = new AtomicLong();
    private final AtomicLongArray byTenant = new AtomicLongArray(USES * ClientIds.TENANTS);
    private final AtomicLongArray byConnection = new AtomicLongArray(USES * ClientIds.CONNECTIONS);
    private final AtomicLong refusals = new AtomicLong();
    private final TenantNumbers tenants = new TenantNumbers();
    private final ActiveTenants activeTenants = new ActiveTenants(System::nanoTime);
    private final ThrottleReporter throttles = new ThrottleReporter(System::nanoTime);

    private final FairSemaphore longRows;

    public MemoryBudget(long bytes) {
        long loaders = Math.max(1, bytes / BUDGET_PER_LOADER);
        longRows = new FairSemaphore(loaders, loaders);
        forUnsaved = bytes / 4;
        forClients = bytes - forUnsaved;
    }

    public static MemoryBudget forHeap(long heapBytes) {
        return new MemoryBudget(heapBytes / HEAP_PER_BUDGET_BYTE);
    }

    public static boolean isBulk(long bytes) {
        return bytes > BULK_BYTES;
    }

    /// The use of a call, a part or an answer of this size.
    public static Use useOf(long bytes) {
        return isBulk(bytes) ? Use.BULK_CALLS : Use.SMALL_CALLS;
    }

    /// Charges for new work, unless its client would pass its share.
    public boolean tryCharge(int client, Use use, long bytes) {
        return tryCharge(client, use, bytes, 1);
    }

    /// Charges for work that has been admitted, here or at another node. It may pass the share, into the reserve.
    public boolean tryChargeAdmitted(int client, Use use, long bytes) {
        return tryCharge(client, use, bytes, RESERVE_FACTOR);
    }

    /// Threads that race here can each pass the limit by one charge, which the rest of the heap absorbs.
    private boolean tryCharge(int client, Use use, long bytes, int heldPerFreeByte) {
        if (!hasRoom(client, use, bytes, heldPerFreeByte)) {
            refusals.incrementAndGet();
            throttles.note(Throttle.Kind.OUT_OF_MEMORY, client);
            return false;
        }
        add(client, use, bytes);
        return true;
    }

    /// Whether [#tryChargeAdmitted] would take so many bytes of small calls. It charges nothing, and counts no refusal.
    public boolean hasRoomForSmallWork(int client, long bytes) {
        return hasRoom(client, Use.SMALL_CALLS, bytes, RESERVE_FACTOR);
    }

    private boolean hasRoom(int client, Use use, long bytes, int heldPerFreeByte) {
        // All but small calls may hold only half of what they leave free, so that together they leave an eighth.
        long ofTenant = byTenant.get(tenantIndex(client, use));
        long held = ofTenant * (use == Use.SMALL_CALLS ? 1 : 2) + byConnection.get(connectionIndex(client, use)) / 2;
        if (use == Use.SMALL_CALLS) {
            activeTenants.note(client);
        }
        return bytes + held / heldPerFreeByte <= forClients - used.get()
                && (bytes + ofTenant / heldPerFreeByte <= MOST_IN_COMPANY || !activeTenants.isPresent());
    }

    /// Charges without asking, or releases if `bytes` is negative.
    public void add(int client, Use use, long bytes) {
        used.addAndGet(bytes);
        byTenant.addAndGet(tenantIndex(client, use), bytes);
        byConnection.addAndGet(connectionIndex(client, use), bytes);
    }

    @Override
    public boolean tryCharge(int client, long bytes) {
        return tryChargeAdmitted(client, useOf(bytes), bytes);
    }

    @Override
    public void charge(int client, long bytes) {
        add(client, useOf(bytes), bytes);
    }

    @Override
    public void release(int client, long bytes) {
        add(client, useOf(bytes), -bytes);
    }

    @Override
    public void addStaged(long bytes) {
        used.addAndGet(bytes);
    }

    @Override
    public void addUnsaved(long bytes) {
        unsaved.addAndGet(bytes);
    }

    @Override
    public long roomForUnsaved() {
        return forUnsaved - unsaved.get();
    }

    /// Starts the work once few enough groups are loading long rows. They take turns.
    public void whenLongRowsFit(FairSemaphore.Work work) {
        var _ = longRows.acquire(NO_CLIENT, 1, work);
    }

    /// Whether more than one tenant is active.
    public boolean isShared() {
        return activeTenants.isPresent();
    }

    public long capacityBytes() {
        return forClients + forUnsaved;
    }

    public long requestBytes() {
        return used.get();
    }

    public long unsavedBytes() {
        return unsaved.get();
    }

    /// How many charges have been refused.
    public long refusals() {
        return refusals.get();
    }

    public TenantNumbers tenants() {
        return tenants;
    }

    /// The node's record of whom it slows or refuses, for lack of memory or for any other reason.
    public ThrottleReporter throttles() {
        return throttles;
    }

    private static int tenantIndex(int client, Use use) {
        return use.ordinal() * ClientIds.TENANTS + ClientIds.tenant(client);
    }

    private static int connectionIndex(int client, Use use) {
        return use.ordinal() * ClientIds.CONNECTIONS + ClientIds.connection(client);
    }
}
