package io.landfall.server.process;

import io.landfall.api.NodeStatus;
import io.landfall.api.ProcessMeters;
import io.landfall.server.budget.MemoryBudget;

/// The part of a status that a process knows, whether or not it is a node yet.
final class ProcessStatus {
    private ProcessStatus() {}

    /// Reads files, so call it off the loops.
    static NodeStatus read(MemoryBudget budget) {
        return ProcessMeters.read().toBuilder()
                .setMemory(NodeStatus.Memory.newBuilder()
                        .setBudgetBytes(budget.capacityBytes())
                        .setRequestBytes(budget.requestBytes())
                        .setUnsavedBytes(budget.unsavedBytes())
                        .setRefusals(budget.refusals()))
                .addAllThrottles(budget.throttles().current())
                .build();
    }
}
