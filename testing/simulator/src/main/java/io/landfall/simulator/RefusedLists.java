package io.landfall.simulator;

import io.landfall.api.GroupStatus;
import io.landfall.api.NodeInfo;
import io.landfall.simulator.world.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/// Does what the manual says when the [ResumeTimer]'s list stays refused, and fails a seed whose directory asks for
/// an order with no cause, or whose other groups wait for the directory with none.
///
/// It helps only a node whose catalog is as new as one that every member had time to save. So it mends a list that is
/// really out of step, and anything else is left to the timer.
final class RefusedLists {
    private static final long LOOK_NANOS = 500_000_000;
    private static final int LOOKS_BEFORE_ACTING = 8;
    private static final int FEWEST_DOUBTED = 3;
    /// A catalog is saved up to 5 s late.
    private static final int LOOKS_UNTIL_SAVED = 12;

    private final SimulatedCluster cluster;
    private final Operator operator;
    private final FaultBudget budget;
    private final Diary diary;
    private final Map<Host, Integer> doubtsWhenWhole = new HashMap<>();
    /// The oldest catalog of any member, at each of the latest looks that all found the cluster whole.
    private final Queue<Integer> versionsWhileWhole = new ArrayDeque<>();

    private int savedVersion;
    private int looks;

    RefusedLists(SimulatedCluster cluster, Operator operator, FaultBudget budget, Diary diary) {
        this.cluster = cluster;
        this.operator = operator;
        this.budget = budget;
        this.diary = diary;
    }

    void watch(World world) {
        world.repeat(LOOK_NANOS, () -> {
            look();
            return true;
        });
    }

    private void look() {
        List<Host> asking = cluster.runningAndStillCounted().stream()
                .filter(host -> host.status().getAwaitsOrderInRun() != 0)
                .toList();
        if (!asking.isEmpty()) {
            diary.count("awaited_an_order");
            requireCause("the directory asks for an order", _ -> true);
        } else if (cluster.isWhole()) {
            cluster.members().stream()
                    .filter(host -> host.trust() == Host.Trust.GOOD)
                    .forEach(host -> doubtsWhenWhole.put(host, host.doubts()));
        }
        noteWhatIsSaved();
        requireCauseOfEachGroup();
        boolean allStarted = cluster.members().stream().allMatch(host -> host.machine.isUp());
        looks = asking.isEmpty() || !allStarted ? 0 : looks + 1;
        if (looks > LOOKS_BEFORE_ACTING) {
            diary.count("list_mended");
            asking.stream()
                    .filter(host -> host.status().getCatalogVersion() >= savedVersion)
                    .forEach(this::orderByHand);
        }
    }

    private void noteWhatIsSaved() {
        if (!cluster.isWhole()) {
            versionsWhileWhole.clear();
            return;
        }
        versionsWhileWhole.add(cluster.members().stream()
                .mapToInt(host -> host.status().getCatalogVersion())
                .min()
                .orElseThrow());
        if (versionsWhileWhole.size() > LOOKS_UNTIL_SAVED) {
            savedVersion = versionsWhileWhole.remove();
        }
    }

    private void requireCauseOfEachGroup() {
        cluster.runningAndStillCounted().stream()
                .flatMap(host -> host.status().getGroupsList().stream())
                .filter(group -> group.getLoss() == GroupStatus.Loss.MAY_HAVE_MOVED)
                .map(GroupStatus::getName)
                .distinct()
                .forEach(name -> requireCause(
                        name + " asks about other nodes",
                        host -> cluster.groupsEverOn(host).contains(name)));
    }

    private void requireCause(String request, Predicate<Host> matters) {
        long doubted = cluster.everyHost().stream()
                .filter(matters)
                .filter(host -> doubtsWhenWhole.getOrDefault(host, -1) != host.doubts())
                .count();
        if (doubted < FEWEST_DOUBTED) {
            throw new AssertionError(request + ", though only " + doubted
                    + " nodes were rebooted, spoiled or added since the cluster was whole");
        }
    }

    private void orderByHand(Host asker) {
        List<NodeInfo> known = asker.status().getNodesList();
        List<Host> list = new ArrayList<>(cluster.members());
        list.removeIf(host -> host.id() < known.size() ? known.get(host.id()).getRetired() : wasOnlyJoining(host));
        Set<Integer> gone = new TreeSet<>();
        for (NodeInfo node : known) {
            Host host = cluster.hasHad(node.getId()) ? cluster.host(node.getId()) : null;
            if (node.getRetired() || list.contains(host)) {
                continue;
            }
            if (host != null && host.isUp()) {
                list.add(host);
            } else if (host != null && budget.isDead(host)) {
                operator.nameOrRevive(host);
            } else {
                gone.add(node.getId());
            }
        }
        if (!gone.isEmpty()) {
            operator.order(gone);
        }
        cluster.timer().offer(asker, list, false);
    }

    private boolean wasOnlyJoining(Host host) {
        return !cluster.groupsEverOn(host).contains("directory/0");
    }
}
