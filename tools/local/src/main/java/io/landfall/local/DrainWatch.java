package io.landfall.local;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/// Notices when a drain makes no progress, and says what it waits for.
final class DrainWatch {
    private static final long STALLED_NANOS = SECONDS.toNanos(10);
    private static final long DEAF_NANOS = SECONDS.toNanos(20);
    private static final int MOST_NAMED = 10;

    private final int node;
    private final LongSupplier clock;
    private final Supplier<Health> survey;
    private final Resizing.Progress progress;

    private int held = -1;
    private long counted = -1;
    private long quietSinceNanos;
    private boolean retired;
    private boolean dropping;

    /// @param survey asks every node, so it is used only while the node itself reports no progress
    DrainWatch(int node, LongSupplier clock, Supplier<Health> survey, Resizing.Progress progress) {
        this.node = node;
        this.clock = clock;
        this.survey = survey;
        this.progress = progress;
        quietSinceNanos = clock.getAsLong();
    }

    boolean sawItRetired() {
        return retired;
    }

    /// @param groupsHeld by the node's own word, if it answers
    void stillDraining(Optional<Integer> groupsHeld) {
        groupsHeld.ifPresent(this::note);
        groupsHeld.ifPresent(progress::groupsLeft);
        if (clock.getAsLong() - quietSinceNanos < STALLED_NANOS) {
            return;
        }
        try {
            look(survey.get(), groupsHeld.isPresent());
        } catch (ClusterException e) {
            progress.stalled("Waiting: " + e.getMessage());
        }
        quietSinceNanos = clock.getAsLong();
    }

    /// A retired node that is cut off from its peers answers the operator, but never hears that its groups have left.
    boolean waitsForItToDrop(int groupsHeld) {
        if (!dropping) {
            dropping = true;
            quietSinceNanos = clock.getAsLong();
        }
        note(groupsHeld);
        if (clock.getAsLong() - quietSinceNanos < DEAF_NANOS) {
            return true;
        }
        progress.stalled("No group counts on node " + node + ", but it has not heard so, and still holds " + groupsHeld
                + ". Stop it, and delete its data.");
        return false;
    }

    private void note(int groupsHeld) {
        if (groupsHeld != held) {
            held = groupsHeld;
            quietSinceNanos = clock.getAsLong();
        }
    }

    private void look(Health health, boolean answers) {
        retired = health.nodes().stream().anyMatch(known -> known.getId() == node && known.getRetired());
        long before = counted;
        counted = health.groups().stream()
                .filter(group -> group.voters().contains(node))
                .count();
        if (!answers) {
            progress.groupsLeft((int) counted);
        }
        if (!retired && counted >= before) {
            progress.stalled(health.unreached().filter(_ -> health.isServing()).orElseGet(() -> obstacle(health)));
        }
    }

    private String obstacle(Health health) {
        if (!health.isServing()) {
            return "Waiting for every group to have a leader with a majority. `landfall status` names those without.";
        }
        List<Integer> stalled = health.stalled();
        List<NodeInfo> silent = health.nodes().stream()
                .filter(known ->
                        known.getId() != node && !known.getRetired() && !known.getDraining() && !known.getAbsent())
                .filter(known -> stalled.contains(known.getId())
                        || health.statusOf(known)
                                .filter(status -> status.getState() == NodeStatus.State.SERVING)
                                .isEmpty())
                .toList();
        if (silent.isEmpty()) {
            return "Waiting for groups to be copied to their new members. `landfall status` shows them as CATCHING UP.";
        }
        return "Groups may be waiting for a node that is not serving: "
                + silent.stream()
                        .limit(MOST_NAMED)
                        .map(known -> "node " + known.getId())
                        .collect(joining(", "))
                + ". Bring it back, or join another in its zone. If five other nodes are serving,"
                + " --force moves the groups to those, whatever their zones.";
    }
}
