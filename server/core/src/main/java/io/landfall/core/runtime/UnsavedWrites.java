package io.landfall.core.runtime;

/// The heap that one group's writes occupy until the store has taken them, as a share of the node's [MemoryAccount].
///
/// A group that holds more than it leaves free for the others is *backlogged*, and takes on no more. So a slow store
/// pushes back on the groups that write the most, and the others go on.
///
/// Invariant: saves alone can free all that counts as unsaved. A leader's rows count only once their entry has
/// committed. Backlogged followers take no entries, so rows that still need them would keep them backlogged for ever.
final class UnsavedWrites {
    private static final long SAVE_AFTER_BYTES = 2 << 20;

    /// When room is short a group saves sooner, once it holds this fraction of what is left.
    private static final int SAVE_AFTER_ROOM = 64;

    /// However large the heap, more would only make the group's scans, and others' saves, wait longer.
    private static final long MOST_BYTES = 32 << 20;

    private final MemoryAccount memory;

    /// Applied since the last save was started.
    private long fresh;

    private long saving;
    private long leadersRows;
    private long reported;

    /// A leader's rows whose entry has yet to commit. They count as staged, as their parts did until then.
    private long decidedRows;

    private long reportedAsStaged;

    UnsavedWrites(MemoryAccount memory) {
        this.memory = memory;
    }

    void add(long bytes) {
        fresh += bytes;
    }

    /// A leader keeps each row that it has written until that write is saved.
    void rowDecided(long bytes) {
        decidedRows += bytes;
    }

    void rowCommitted(long bytes) {
        decidedRows -= bytes;
        leadersRows += bytes;
    }

    void rowSaved(long bytes) {
        leadersRows -= bytes;
    }

    void dropLeadersRows() {
        decidedRows = 0;
        leadersRows = 0;
        report();
    }

    boolean isSaveDue() {
        long held = fresh + decidedRows + leadersRows;
        return fresh > SAVE_AFTER_BYTES
                || (saving == 0 && fresh > 0 && held > memory.roomForUnsaved() / SAVE_AFTER_ROOM);
    }

    /// Returns what to pass to [#saved].
    long startSave() {
        long taken = fresh;
        saving += taken;
        fresh = 0;
        return taken;
    }

    void saved(long taken) {
        saving -= taken;
        report();
    }

    /// Ends by itself as the store catches up: it needs a save in flight, here or in another group.
    boolean isBacklogged() {
        long room = memory.roomForUnsaved();
        return room < 0 || (saving > 0 && reported > Math.min(room, MOST_BYTES));
    }

    /// For a member that closes with writes that it will never save.
    void discardFresh() {
        fresh = 0;
        report();
    }

    /// Tells the budget, which other threads share, of many small changes at once.
    void report() {
        long held = fresh + saving + leadersRows;
        if (held != reported) {
            memory.addUnsaved(held - reported);
            reported = held;
        }
        if (decidedRows != reportedAsStaged) {
            memory.addStaged(decidedRows - reportedAsStaged);
            reportedAsStaged = decidedRows;
        }
    }
}
