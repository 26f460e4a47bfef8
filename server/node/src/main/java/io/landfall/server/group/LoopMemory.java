package io.landfall.server.group;

import io.landfall.core.runtime.MemoryAccount;
import io.landfall.replication.loop.Loop;
import io.landfall.server.budget.MemoryBudget;

/// The node's [MemoryBudget] as one loop's groups use it. It sums a turn's small charges and releases, and tells the
/// budget once, because each change there takes three cache lines from the other threads.
///
/// Invariant: the budget is wrong by less than [#MOST_UNTOLD_BYTES] for each loop, and only until its turn ends. It is
/// told everything before it is asked a close question, so it alone refuses.
final class LoopMemory implements MemoryAccount {
    private static final long MOST_UNTOLD_BYTES = 64 << 10;
    private static final int CLIENTS = 8;

    private final MemoryBudget budget;
    private final Loop loop;
    private final Runnable atTurnEnd = this::endTurn;
    private final int[] clients = new int[CLIENTS];
    private final long[] ofClients = new long[CLIENTS];
    private int clientCount;
    private long staged;
    private long unsaved;

    /// The sum of the sizes of all that the budget has not been told, whatever their signs.
    private long untoldBytes;

    private boolean isTurnEndAwaited;

    LoopMemory(MemoryBudget budget, Loop loop) {
        this.budget = budget;
        this.loop = loop;
    }

    @Override
    public boolean tryCharge(int client, long bytes) {
        if (bytes < MOST_UNTOLD_BYTES && budget.hasRoomForSmallWork(client, bytes + 2 * MOST_UNTOLD_BYTES)) {
            addSmall(client, bytes);
            return true;
        }
        tell();
        return budget.tryCharge(client, bytes);
    }

    @Override
    public void charge(int client, long bytes) {
        if (MemoryBudget.isBulk(bytes)) {
            budget.charge(client, bytes);
        } else {
            addSmall(client, bytes);
        }
    }

    @Override
    public void release(int client, long bytes) {
        if (MemoryBudget.isBulk(bytes)) {
            budget.release(client, bytes);
        } else {
            addSmall(client, -bytes);
        }
    }

    @Override
    public void addStaged(long bytes) {
        staged += bytes;
        changed(bytes);
    }

    @Override
    public void addUnsaved(long bytes) {
        unsaved += bytes;
        changed(bytes);
    }

    @Override
    public long roomForUnsaved() {
        return budget.roomForUnsaved() - unsaved;
    }

    /// Call before a charge passes to the budget's other users.
    void tell() {
        for (int i = 0; i < clientCount; i++) {
            if (ofClients[i] != 0) {
                budget.add(clients[i], MemoryBudget.Use.SMALL_CALLS, ofClients[i]);
            }
        }
        if (staged != 0) {
            budget.addStaged(staged);
        }
        if (unsaved != 0) {
            budget.addUnsaved(unsaved);
        }
        clientCount = 0;
        staged = 0;
        unsaved = 0;
        untoldBytes = 0;
    }

    private void addSmall(int client, long bytes) {
        int i = 0;
        while (i < clientCount && clients[i] != client) {
            i++;
        }
        if (i == CLIENTS) {
            budget.add(client, MemoryBudget.Use.SMALL_CALLS, bytes);
            return;
        }
        if (i == clientCount) {
            clients[i] = client;
            ofClients[i] = 0;
            clientCount++;
        }
        ofClients[i] += bytes;
        changed(bytes);
    }

    private void changed(long bytes) {
        untoldBytes += Math.abs(bytes);
        if (untoldBytes >= MOST_UNTOLD_BYTES) {
            tell();
        } else if (!isTurnEndAwaited) {
            isTurnEndAwaited = true;
            loop.beforeSending(atTurnEnd);
        }
    }

    private void endTurn() {
        isTurnEndAwaited = false;
        tell();
    }
}
