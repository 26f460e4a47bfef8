package io.landfall.cli;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.landfall.api.NodeStatus;
import io.landfall.api.PreferLeadersRequest;
import io.landfall.local.Admins;
import io.landfall.local.Health;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "leaders", description = "Shows where leaders live, or says where they should.")
final class LeadersCommand implements Runnable {
    static final class Wish {
        // Halves a booking's wait across regions, for callers in the named one. Off, because the nodes there then do
        // all the leading, and other callers wait longer. Turn it on when zones are far apart and most callers
        // are in one. See journal/preferred-zones.md.
        @Option(
                names = "--prefer",
                split = ",",
                paramLabel = "ZONE",
                description = "Keeps leaders in these zones, while they are sound.")
        List<String> zones = new ArrayList<>();

        @Option(names = "--anywhere", description = "Ends that preference.")
        boolean anywhere;
    }

    @ArgGroup
    @Nullable
    Wish wish;

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(names = "--json", description = "Prints the result as JSON.")
    boolean json;

    @Override
    public void run() {
        try (Admins admins = new Admins()) {
            Health health = Health.pastHandovers(() -> Health.ask(admins, cluster.addresses()));
            NodeStatus status = health.newest();
            if (wish != null) {
                status = admins.at(health.takingOrders())
                        .preferLeaders(PreferLeadersRequest.newBuilder()
                                .addAllZones(wish.zones)
                                .setCatalogVersion(status.getCatalogVersion())
                                .build());
            }
            Map<String, Integer> led = new TreeMap<>();
            health.nodes()
                    .forEach(node -> health.statusOf(node)
                            .ifPresent(its -> led.merge(node.getZone(), its.getGroupsLed(), Integer::sum)));
            System.out.println(
                    json
                            ? asJson(status, led)
                            : preference(status) + "\n"
                                    + (wish == null
                                            ? inWords(led)
                                            : "They move within seconds: see `landfall leaders`."));
        }
    }

    static String preference(NodeStatus status) {
        return status.getPreferredZonesCount() == 0
                ? "Leaders may live anywhere."
                : "Leaders prefer " + String.join(", ", status.getPreferredZonesList()) + ".";
    }

    private static String inWords(Map<String, Integer> led) {
        return led.entrySet().stream()
                .map(zone -> zone.getValue() + (zone.getKey().isEmpty() ? " without a zone" : " in " + zone.getKey()))
                .collect(joining(", ", "There are ", "."));
    }

    private static String asJson(NodeStatus status, Map<String, Integer> led) {
        ObjectNode json = new ObjectMapper().createObjectNode();
        status.getPreferredZonesList().forEach(json.putArray("preferred_zones")::add);
        ObjectNode leaders = json.putObject("leaders");
        led.forEach(leaders::put);
        return json.toString();
    }
}
