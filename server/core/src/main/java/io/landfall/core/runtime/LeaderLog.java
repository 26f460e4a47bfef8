package io.landfall.core.runtime;

/// A group's log, as its leader of one term sees it. Calls may overlap. They call back in the order in which they
/// were made, and never once the term is over.
public interface LeaderLog {
    int term();

    /// Calls back when the entry is committed and applied here. It can commit only in this term.
    void append(byte[] entry, Runnable committed);

    /// Calls back when a majority has confirmed that this member still leads.
    void confirm(Runnable confirmed);
}
