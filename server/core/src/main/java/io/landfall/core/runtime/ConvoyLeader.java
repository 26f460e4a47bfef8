package io.landfall.core.runtime;

import io.landfall.core.model.ConvoyId;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/// The convoy that this node leads, as the rest of the node sees it. Any thread may call.
public interface ConvoyLeader {
    /// For a node that forms none.
    ConvoyLeader NONE = new ConvoyLeader() {};

    /// Whether a convoy takes transactions now.
    default boolean isRunning() {
        return false;
    }

    /// Whether one is about to, so that a new transaction is better off waiting. That lasts half a second at most.
    default boolean isForming() {
        return false;
    }

    /// Says which groups one node is meant to lead together with a given one, itself included.
    default void expect(IntFunction<Set<Integer>> groupsLedWith) {}

    /// Settles nothing more of that convoy, and has its groups log its end. After this call none of them that runs on
    /// the caller's loop joins it. It does nothing unless this node leads that convoy.
    default void giveUp(ConvoyId convoy) {}

    /// Tells the watcher, on any loop, of each change of [#isRunning].
    default void watch(Consumer<Boolean> watcher) {}
}
