package io.landfall.core.directory;

import io.landfall.core.directory.Catalog.Node;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.DiskReport;
import io.landfall.core.model.FullDisks;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/// Tells the nodes which disks are full, and how many nodes share each one's disk. All hear of a change at once. A
/// node that has missed it shows that in its next report, so nothing is sent while nothing changes.
final class DiskNews {
    private final PlacementScheduler scheduler;
    private final ObjIntConsumer<ToGateway> send;
    private final Map<Integer, Integer> sharers = new HashMap<>();
    private FullDisks told = FullDisks.NONE;

    DiskNews(PlacementScheduler scheduler, ObjIntConsumer<ToGateway> send) {
        this.scheduler = scheduler;
        this.send = send;
    }

    /// Call once the scheduler has taken the report.
    void reported(int node, DiskReport report) {
        var nodes = scheduler.catalog().nodes();
        int counted = scheduler.disks().sharers(node, nodes, other -> !other.retired() && !scheduler.isSilent(other));
        // Early in a term, the others may only have yet to report.
        int own = counted < report.sharers() && scheduler.awaitsHeaps() ? report.sharers() : counted;
        sharers.put(node, own);
        FullDisks full = scheduler.disks().fullDisks(nodes, scheduler::isSilent);
        if (!full.equals(told)) {
            told = full;
            nodes.stream().filter(other -> !other.retired()).map(Node::id).forEach(this::tell);
        } else if (!full.equals(report.known()) || own != report.sharers()) {
            tell(node);
        }
    }

    private void tell(int node) {
        send.accept(new ToGateway.Disks(told, sharers.getOrDefault(node, ToGateway.Disks.UNCHANGED)), node);
    }
}
