package io.landfall.replication;

import java.util.List;

/// One member's leadership of one term. Call on the group's loop. Calls may overlap, and call back in order.
///
/// Nothing fails: each call either calls back, never from within the call, or [StateMachine#follow] ends the term.
public interface Leadership {
    int term();

    /// Calls back once the entry is committed and applied here. If it ever commits, it does so in this term, with
    /// nothing but empty entries between it and the one appended before it.
    void append(byte[] entry, Runnable committed);

    /// As [#append], but may call back up to a tick before the entry is applied here. Many cost far less to apply
    /// together than one by one. No other call calls back before all entries ahead of it are applied.
    default void appendToApplyLater(byte[] entry, Runnable committed) {
        append(entry, committed);
    }

    /// Applies what [#appendToApplyLater] has left, within this call. Do not call while applying.
    default void applyCommitted() {}

    /// Calls back once a majority has confirmed, after this call, that this member still leads.
    void confirm(Runnable confirmed);

    /// The voters in order, if they are to stay as they are and more than a majority of them keep up. Else none.
    default List<Integer> votersIfOneIsSpare() {
        return List.of();
    }

    /// The voters that do not keep up, in order.
    default List<Integer> votersBehind() {
        return List.of();
    }

    /// Whether one node is to lead this group together with others, and enough nodes are left for that to pay.
    default boolean isGathered() {
        return false;
    }

    /// Ends the term soon, and stands for the next.
    default void renewTerm() {
        throw new UnsupportedOperationException("this group has no elections");
    }

    /// Whether this member is about to hand over, so that new work is better left to its successor.
    default boolean isHandingOver() {
        return false;
    }
}
