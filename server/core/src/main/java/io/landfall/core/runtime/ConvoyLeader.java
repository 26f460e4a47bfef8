package io.landfall.core.runtime;

import java.util.function.Consumer;

/// The convoy that this node leads, as the rest of the node sees it. Any thread may call.
public interface ConvoyLeader {
    /// For a node that forms none.
    ConvoyLeader NONE = new ConvoyLeader() {};

    /// Whether a convoy takes transactions now.
    default boolean isRunning() {
        return false;
    }

    /// Tells the watcher, on any loop, of each change of [#isRunning].
    default void watch(Consumer<Boolean> watcher) {}
}
