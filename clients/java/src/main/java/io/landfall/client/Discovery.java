package io.landfall.client;

import io.landfall.api.ClusterNodes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides which nodes to call beside those that the application gave. Any thread may call.
 *
 * <p>It keeps a few spares, among them one in each zone, and adds a node once that turns out to lead something that is
 * called. In a very large cluster each call would then have a packet to itself. There it takes a few dozen nodes of the
 * nearest zone instead, which pass calls on.
 */
final class Discovery {
    interface Host {
        /** Whether an address that the application gave leads to that node. */
        boolean isGiven(ClusterNodes.Node node);

        /** Whether it has a link to that node, and that has failed and not come back, or the node is unfit. */
        boolean isDown(ClusterNodes.Node node);

        void open(String address, String founding);

        void close(String address);
    }

    static final int MOST_NODES_CALLED_DIRECTLY = 128;
    static final int GATEWAYS = 32;

    /** Any two nodes may fail. */
    private static final int SPARES = 3;

    /** None may be reachable, as from behind a proxy. */
    private static final int MOST_TRIED_IN_VAIN = 2 * GATEWAYS;

    private final Host host;

    /** By ID, in an order of this client's own. */
    private Map<Integer, ClusterNodes.Node> nodes = Map.of();

    private final Map<Integer, ClusterNodes.Node> opened = new HashMap<>();
    private volatile String founding = "";
    private int catalogVersion;
    private long shortestTripNanos = Long.MAX_VALUE;
    private String nearestZone = "";
    private volatile int digest;

    Discovery(Host host) {
        this.host = host;
    }

    /** For a ping to repeat. */
    int digest() {
        return digest;
    }

    /** Empty until a node has told it. */
    String founding() {
        return founding;
    }

    synchronized void learn(ClusterNodes news) {
        if (founding.equals(news.getFounding()) && news.getCatalogVersion() < catalogVersion) {
            return;
        }
        catalogVersion = news.getCatalogVersion();
        List<ClusterNodes.Node> shuffled = new ArrayList<>(news.getNodesList());
        Collections.shuffle(shuffled);
        nodes = new LinkedHashMap<>();
        shuffled.stream()
                .filter(node -> Cluster.isAddress(node.getApi()))
                .forEach(node -> nodes.put(node.getId(), node));
        for (ClusterNodes.Node node : List.copyOf(opened.values())) {
            if (!founding.equals(news.getFounding()) || !node.equals(nodes.get(node.getId()))) {
                opened.remove(node.getId());
                host.close(node.getApi());
            }
        }
        if (nodes.values().stream().noneMatch(this::isNear)) {
            shortestTripNanos = Long.MAX_VALUE;
        }
        founding = news.getFounding();
        digest = news.getDigest();
        review();
    }

    /** Says whether that node is in the zone that has answered soonest. */
    synchronized boolean timed(int id, long tripNanos) {
        ClusterNodes.Node node = nodes.get(id);
        if (node != null && tripNanos < shortestTripNanos) {
            shortestTripNanos = tripNanos;
            nearestZone = node.getZone();
        }
        return node == null || isNear(node);
    }

    synchronized void leads(int id) {
        ClusterNodes.Node node = nodes.get(id);
        if (node != null && nodes.size() <= MOST_NODES_CALLED_DIRECTLY && !isLinked(node)) {
            open(node);
        }
    }

    /** Call now and then. */
    synchronized void review() {
        Set<String> zones = new HashSet<>();
        nodes.values().forEach(node -> zones.add(node.getZone()));
        zones.stream()
                .limit(GATEWAYS)
                .forEach(zone -> keep(1, node -> node.getZone().equals(zone)));
        keep(SPARES, node -> true);
        if (nodes.size() > MOST_NODES_CALLED_DIRECTLY && shortestTripNanos < Long.MAX_VALUE) {
            keep(GATEWAYS, this::isNear);
        }
    }

    private void keep(int count, Predicate<ClusterNodes.Node> among) {
        long usable = nodes.values().stream()
                .filter(among)
                .filter(node -> isLinked(node) && !host.isDown(node))
                .count();
        if (usable < count && opened.values().stream().filter(host::isDown).count() < MOST_TRIED_IN_VAIN) {
            nodes.values().stream()
                    .filter(among)
                    .filter(node -> !isLinked(node))
                    .limit(count - usable)
                    .forEach(this::open);
        }
    }

    private boolean isNear(ClusterNodes.Node node) {
        return node.getZone().equals(nearestZone);
    }

    private boolean isLinked(ClusterNodes.Node node) {
        return opened.containsKey(node.getId()) || host.isGiven(node);
    }

    private void open(ClusterNodes.Node node) {
        opened.put(node.getId(), node);
        host.open(node.getApi(), founding);
    }
}
