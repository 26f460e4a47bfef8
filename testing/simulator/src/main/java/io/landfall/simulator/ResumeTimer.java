package io.landfall.simulator;

import io.landfall.api.NodeStatus;
import io.landfall.api.ResumeRequest;
import io.landfall.api.SeenStatus;
import io.landfall.server.NodeService;
import io.landfall.server.common.ApiException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Runs `landfall resume` as the manual's timer does: with every node of the inventory, whether or not it runs.
final class ResumeTimer {
    private final Supplier<List<Host>> inventory;
    private boolean stopped;
    private String lastRefusal = "";

    ResumeTimer(Supplier<List<Host>> inventory) {
        this.inventory = inventory;
    }

    void stop() {
        stopped = true;
    }

    void start() {
        stopped = false;
    }

    /// Empty if the last order was taken.
    String lastRefusal() {
        return lastRefusal;
    }

    /// Call with each new status. The command does nothing unless one asks for it.
    void onStatus(Host host) {
        if (!stopped) {
            offer(host, inventory.get(), false);
        }
    }

    /// Gives that list to the host, if its status asks for one.
    void offer(Host host, List<Host> list, boolean isNew) {
        long run = host.status().getAwaitsOrderInRun();
        if (run == 0) {
            return;
        }
        ResumeRequest.Builder order = ResumeRequest.newBuilder().setRun(run).setIsNew(isNew);
        for (Host listed : list) {
            ResumeRequest.Listed.Builder entry =
                    order.addNodesBuilder().setAddress(listed.info().getApi());
            if (!listed.status().equals(NodeStatus.getDefaultInstance())) {
                entry.setStatus(SeenStatus.of(listed.status()));
            }
        }
        NodeService node = host.nodeService();
        var process = host.machine.process();
        // Judged in an event of its own, because a future would swallow the error.
        process.after(0, () -> {
            var _ = node.resume(order.build()).whenComplete((_, failure) -> process.after(0, () -> note(failure)));
        });
    }

    private void note(@Nullable Throwable failure) {
        if (failure != null && !(failure.getCause() instanceof ApiException)) {
            throw new AssertionError("an order failed", failure);
        }
        lastRefusal = failure == null ? "" : String.valueOf(failure.getMessage());
    }
}
