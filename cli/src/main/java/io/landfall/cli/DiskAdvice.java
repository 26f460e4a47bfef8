package io.landfall.cli;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.joining;

import io.landfall.api.NodeStatus;
import java.time.Duration;
import java.util.List;

/// What `status` says of disks that are filling. Each line begins with a line break.
final class DiskAdvice {
    private static final Duration NOTABLE_TIME = Duration.ofDays(90);
    private static final long LOW_BYTES = 1L << 30;

    private DiskAdvice() {}

    static String of(List<NodeStatus> nodes) {
        String refusal = nodes.stream().anyMatch(node -> node.getDisk().getRefusesWrites())
                ? "\nNew writes are refused, because disks are nearly full. Reads, deletes and drops go on. Give the disks"
                        + " more room, join nodes, drop collections or set a retention, and writes come back by themselves."
                : "";
        return refusal + nodes.stream().map(DiskAdvice::trouble).collect(joining()) + firstToFill(nodes);
    }

    private static String trouble(NodeStatus node) {
        NodeStatus.Disk disk = node.getDisk();
        int id = node.getSelf().getId();
        long freeMiB = node.getDiskFreeBytes() >> 20;
        String waiting = disk.getCopiesWaiting() == 0
                ? ""
                : "\nNode %d has no room to copy %d of its groups, which lack a member meanwhile. Give it more."
                        .formatted(id, disk.getCopiesWaiting());
        if (disk.getTakesNoEntries()) {
            return "\nNode %d has stopped taking writes, with %d MiB free on its disk. It catches up once there is room."
                            .formatted(id, freeMiB)
                    + waiting;
        } else if (disk.getNearlyFull()) {
            return "\nNode %d is nearly full: it needs the %d MiB that are free for merging and as a reserve."
                            .formatted(id, freeMiB)
                    + waiting;
        } else if (node.getDiskBytes() > 0 && node.getDiskFreeBytes() < LOW_BYTES) {
            return "\nNode %d has only %d MiB free on its disk.".formatted(id, freeMiB) + waiting;
        }
        return waiting;
    }

    private static String firstToFill(List<NodeStatus> nodes) {
        return nodes.stream()
                .filter(node ->
                        node.getDisk().hasSecondsUntilFull() && !node.getDisk().getNearlyFull())
                .filter(node -> node.getDisk().getSecondsUntilFull() < NOTABLE_TIME.toSeconds())
                .min(comparingLong(node -> node.getDisk().getSecondsUntilFull()))
                .map(node -> "\nAt the present rate, the disk of node %d is the first to be full, in about %s."
                        .formatted(
                                node.getSelf().getId(),
                                roughly(Duration.ofSeconds(node.getDisk().getSecondsUntilFull()))))
                .orElse("");
    }

    private static String roughly(Duration time) {
        if (time.toDays() >= 2) {
            return time.toDays() + " days";
        } else if (time.toHours() >= 2) {
            return time.toHours() + " hours";
        }
        return time.toMinutes() >= 2 ? time.toMinutes() + " minutes" : "a minute";
    }
}
