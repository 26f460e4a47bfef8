package io.landfall.core.runtime;

/// A group's log, as its leader of one term sees it. Calls may overlap. They call back in the order in which they
/// were made, and never once the term is over.
public interface LeaderLog {
    int term();

    /// Calls back when the entry is committed and applied here. It can commit only in this term.
    void append(byte[] entry, Runnable committed);

    /// As [#append], but may call back some tens of milliseconds before the entry is applied here. No other call calls
    /// back before all entries ahead of it are applied.
    default void appendToApplyLater(byte[] entry, Runnable committed) {
        append(entry, committed);
    }

    /// Applies what [#appendToApplyLater] has left, within this call.
    default void applyCommitted() {}

    /// Whether the term is about to end by plan. Entries that are appended now may never be logged.
    default boolean isHandingOver() {
        return false;
    }

    /// Calls back when a majority has confirmed that this member still leads.
    void confirm(Runnable confirmed);
}
