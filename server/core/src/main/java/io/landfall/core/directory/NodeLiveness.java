package io.landfall.core.directory;

import io.landfall.core.directory.Catalog.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Which nodes the directory hears from, and which have been silent for long enough to be replaced.
///
/// A few silent nodes are probably dead. Many at once are probably a broken network, a zone without power or a pause
/// of this very node, and copying all their data would add load when there is least to spare. So nobody is replaced
/// then, and everybody's time starts again when it ends. It also starts again with each term.
final class NodeLiveness {
    private static final int SILENT_AFTER_PERIODS = 3;
    private static final int ALWAYS_FEW = 2;
    private static final int FEW_IS_ONE_IN = 5;

    private final BalancingSettings settings;
    private final Map<Integer, Long> heardNanos = new HashMap<>();
    /// When each node was first missed, if it has never been heard.
    private final Map<Integer, Long> awaitedNanos = new HashMap<>();
    private long outageNanos;
    private long nowNanos;

    NodeLiveness(BalancingSettings settings, long startNanos) {
        this.settings = settings;
        outageNanos = startNanos;
        nowNanos = startNanos;
    }

    void advanceTo(long nanos) {
        nowNanos = nanos;
    }

    void heard(int node) {
        heardNanos.put(node, nowNanos);
    }

    /// Early in a term, a node may be neither heard nor silent.
    boolean isHeard(Node node) {
        return heardNanos.containsKey(node.id()) && !isSilent(node);
    }

    boolean isSilent(Node node) {
        return silenceOf(node) > SILENT_AFTER_PERIODS * settings.periodNanos();
    }

    /// The nodes that have become absent, or active again.
    List<Node> changes(List<Node> nodes) {
        List<Node> changed = new ArrayList<>();
        nodes.stream()
                .filter(node -> node.state() == Node.State.ABSENT && isHeard(node))
                .forEach(node -> changed.add(node.as(Node.State.ACTIVE)));
        List<Node> active = nodes.stream().filter(Node::isActive).toList();
        List<Node> silent = active.stream().filter(this::isSilent).toList();
        if (isOutage(active, silent)) {
            outageNanos = nowNanos;
        }
        long limit = settings.replaceAfter().toNanos();
        if (limit > 0 && nowNanos - outageNanos > limit) {
            silent.stream()
                    .filter(node -> silenceOf(node) > limit)
                    .limit(Math.max(0, active.size() - FailureDomains.MEMBERS))
                    .forEach(node -> changed.add(node.as(Node.State.ABSENT)));
        }
        return changed;
    }

    /// Many nodes, or all of a zone that has several.
    private static boolean isOutage(List<Node> active, List<Node> silent) {
        return silent.size() > Math.max(ALWAYS_FEW, active.size() / FEW_IS_ONE_IN)
                || silent.stream()
                        .map(Node::zone)
                        .distinct()
                        .anyMatch(zone -> count(silent, zone) >= Math.max(2, count(active, zone)));
    }

    private static long count(List<Node> nodes, String zone) {
        return nodes.stream().filter(node -> node.zone().equals(zone)).count();
    }

    private long silenceOf(Node node) {
        Long heard = heardNanos.get(node.id());
        return nowNanos - (heard != null ? heard : awaitedNanos.computeIfAbsent(node.id(), _ -> nowNanos));
    }
}
