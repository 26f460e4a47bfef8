package io.landfall.core.runtime;

/// A node's memory budget, as its groups see it. Amounts are bytes of heap, not encoded bytes.
public interface MemoryAccount {
    /// The client that stands for work which no known client asked for.
    int NO_CLIENT = 0;

    /// Has room for everything.
    MemoryAccount UNLIMITED = new MemoryAccount() {
        @Override
        public boolean tryCharge(int client, long bytes) {
            return true;
        }

        @Override
        public void charge(int client, long bytes) {}

        @Override
        public void release(int client, long bytes) {}

        @Override
        public void addStaged(long bytes) {}

        @Override
        public void addUnsaved(long bytes) {}

        @Override
        public long roomForUnsaved() {
            return Long.MAX_VALUE;
        }
    };

    /// Charges for work before it is allocated. A gateway has admitted it, so it fails only once the client has
    /// used both its share and its reserve.
    boolean tryCharge(int client, long bytes);

    /// Charges for work that cannot be refused, which leaves less for new work.
    void charge(int client, long bytes);

    /// Takes back one whole charge.
    void release(int client, long bytes);

    /// Counts the staged parts that a replica holds, a leader's rows that have yet to commit, and the bodies of dropped
    /// parts. Negative once they are let go.
    void addStaged(long bytes);

    /// Counts writes that wait for the store. Negative once it has taken them.
    void addUnsaved(long bytes);

    /// What is left of the part of the budget that only unsaved writes may use. It can be negative.
    long roomForUnsaved();
}
