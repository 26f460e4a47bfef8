package io.landfall.cli;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.local.Health;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// A cluster's health, for people and for programs.
record StatusReport(Health health) {
    private static final int GROUPS_NAMED = 5;

    void print(boolean asJson) {
        System.out.println(asJson ? json() : text());
    }

    String text() {
        if (health.cluster().isEmpty()) {
            return "Not serving: no cluster has been formed. Form one with: landfall init";
        }
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("NODE", "API", "ZONE", "STATE", "GROUPS", "LEADS", "CATCHING UP", "MOVING", "OPEN"));
        health.nodes().forEach(node -> rows.add(row(node)));
        return "Cluster %s: %d collections, %d ledger shards\n\n%s\n\n%s"
                .formatted(
                        health.cluster().orElseThrow(),
                        health.collections(),
                        health.ledgerShards(),
                        table(rows),
                        verdict());
    }

    private List<String> row(NodeInfo node) {
        List<Object> cells = new ArrayList<>(
                List.of(node.getId(), node.getApi(), node.getZone().isEmpty() ? "-" : node.getZone(), state(node)));
        health.statusOf(node)
                .ifPresent(status -> cells.addAll(List.of(
                        status.getGroupsHeld(),
                        status.getGroupsLed(),
                        status.getGroupsCatchingUp(),
                        status.getGroupsMoving(),
                        status.getOpenTransactions())));
        return cells.stream().map(String::valueOf).toList();
    }

    private String state(NodeInfo node) {
        if (node.getRetired()) {
            return "RETIRED";
        }
        if (node.getDraining() || node.getAbsent()) {
            return node.getDraining() ? "DRAINING" : "ABSENT";
        }
        return health.statusOf(node).map(status -> status.getState().name()).orElse("UNREACHABLE");
    }

    private String verdict() {
        if (health.isServing()) {
            return switch (health.failuresTolerated()) {
                case 0 -> "Serving, but it can take no more failures. Bring the other nodes back, or replace them.";
                case 1 -> "Serving. It can take 1 more failure.";
                default -> "Serving. It can take " + health.failuresTolerated() + " more failures.";
            };
        }
        List<String> stuck = notServing();
        String verdict = "Not serving: %d of %d groups have no leader with a majority"
                .formatted(
                        stuck.size() + health.groupsUnheardOf(), health.groups().size() + health.groupsUnheardOf());
        if (!stuck.isEmpty()) {
            verdict += stuck.stream()
                    .limit(GROUPS_NAMED)
                    .collect(joining(", ", " (", stuck.size() > GROUPS_NAMED ? ", ...)" : ")"));
        }
        if (health.waitingFor().isEmpty()) {
            return verdict + ".";
        }
        String ids = health.waitingFor().stream().map(String::valueOf).collect(joining(" "));
        return verdict + ".\nA cold start is waiting for node " + ids.replace(" ", ", node ")
                + ".\nStart what is missing. If it is gone for good, see: landfall proceed-without --help";
    }

    private List<String> notServing() {
        return health.groups().stream()
                .filter(group -> !group.isServing())
                .map(Health.Group::name)
                .toList();
    }

    private static String table(List<List<String>> rows) {
        Map<Integer, Integer> widths = new TreeMap<>();
        rows.forEach(row -> IntStream.range(0, row.size())
                .forEach(column -> widths.merge(column, row.get(column).length(), Math::max)));
        return rows.stream()
                .map(row -> IntStream.range(0, row.size())
                        .mapToObj(column -> ("%-" + widths.get(column) + "s").formatted(row.get(column)))
                        .collect(joining("  "))
                        .stripTrailing())
                .collect(joining("\n"));
    }

    String json() {
        ObjectNode json = new ObjectMapper()
                .createObjectNode()
                .put("cluster", health.cluster().orElse(null))
                .put("serving", health.isServing())
                .put("failures_tolerated", health.failuresTolerated())
                .put("collections", health.collections())
                .put("ledger_shards", health.ledgerShards());
        health.waitingFor().forEach(json.putArray("waiting_for")::add);
        notServing().forEach(json.putArray("groups_not_serving")::add);
        ArrayNode nodes = json.putArray("nodes");
        for (NodeInfo node : health.nodes()) {
            ObjectNode entry = nodes.addObject()
                    .put("id", node.getId())
                    .put("api", node.getApi())
                    .put("zone", node.getZone())
                    .put("state", state(node));
            health.statusOf(node).ifPresent(status -> addFigures(entry, status));
        }
        return json.toString();
    }

    private static void addFigures(ObjectNode entry, NodeStatus status) {
        entry.put("groups_held", status.getGroupsHeld())
                .put("groups_led", status.getGroupsLed())
                .put("groups_without_leader", status.getGroupsWithoutLeader())
                .put("groups_catching_up", status.getGroupsCatchingUp())
                .put("groups_moving", status.getGroupsMoving())
                .put("open_transactions", status.getOpenTransactions())
                .put("open_parts", status.getOpenParts())
                .put("cpu_millis", status.getCpuMillis());
        new TreeMap<>(status.getCountersMap()).forEach(entry.putObject("counters")::put);
    }
}
