package io.landfall.server.common;

/// When a node sends the protocol's messages through other nodes. Both numbers must be exceeded.
///
/// @param aboveNodes in the cluster
/// @param aboveWrites that those messages would take each second if sent directly, with the longest gaps. At 0 even the
///     first message is relayed
public record RelaySettings(int aboveNodes, int aboveWrites) {
    /// With no more peers than this, the longest gaps keep any node near its budget.
    private static final int FEW_NODES = 128;

    /// Past this part of the budget, gaps are long enough that a hub's two short ones cost less.
    private static final int PARTS_OF_BUDGET = 4;

    public static RelaySettings whenNeeded(int budgetWritesPerSecond) {
        return new RelaySettings(FEW_NODES, budgetWritesPerSecond / PARTS_OF_BUDGET);
    }

    public static RelaySettings alwaysAbove(int nodes) {
        return new RelaySettings(nodes, 0);
    }
}
