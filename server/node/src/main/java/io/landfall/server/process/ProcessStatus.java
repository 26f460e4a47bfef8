package io.landfall.server.process;

import io.landfall.api.NodeStatus;
import io.landfall.api.ProcessMeters;
import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.common.Build;

/// The part of a status that a process knows, whether or not it is a node yet.
final class ProcessStatus {
    private ProcessStatus() {}

    /// Reads files, so call it off the loops.
    static NodeStatus read(MemoryBudget budget) {
        return ProcessMeters.read().toBuilder()
                .setVersion(Build.THIS.version())
                .setCommit(Build.THIS.commit())
                .setMemory(NodeStatus.Memory.newBuilder()
                        .setBudgetBytes(budget.capacityBytes())
                        .setRequestBytes(budget.requestBytes())
                        .setUnsavedBytes(budget.unsavedBytes())
                        .setRefusals(budget.refusals()))
                .addAllThrottles(budget.throttles().current())
                .build();
    }
}
