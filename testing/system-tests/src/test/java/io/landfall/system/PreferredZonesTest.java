package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PreferredZonesTest {
    @RegisterExtension
    static final TestCluster cluster =
            new TestCluster(5, settings -> settings.withZones(3).withLedgerShards(5));

    @Test
    void leadersFollowThePreferenceUnderLoadAndOutliveItsZone() {
        try (Load load = new Load(cluster, 5)) {
            assertThat(landfall("leaders", "--cluster", cluster.addresses(), "--prefer", "zone-0")
                            .succeeded()
                            .out())
                    .contains("Leaders prefer zone-0.");
            awaitLeadersOn(0, 3);
            assertThat(landfall("status", "--cluster", cluster.addresses()).out())
                    .contains("Leaders prefer zone-0.");

            List.of(0, 3).forEach(cluster.nodes()::kill);
            load.awaitMore(100);
            cluster.start(List.of(0, 3));
            awaitLeadersOn(0, 3);

            var _ = prefer("[\"zone-1\", \"zone-2\"]").ok();
            awaitLeadersOn(1, 2, 4);
            var _ = landfall("leaders", "--cluster", cluster.addresses(), "--anywhere")
                    .succeeded();
            awaitLeadersOn(0, 1, 2, 3, 4);
            load.verify();
        }
    }

    @Test
    void anUnknownZoneAndALateOrderAreRefused() {
        assertThat(prefer("[\"zone-0\", \"mars\"]").refused(400)).contains("'mars'", "zone-0, zone-1, zone-2");
        assertThat(prefer("[\"\"]").refused(400)).contains("1 to 64 letters");
        var _ = prefer("[]").ok();
        assertThat(prefer("[\"zone-0\"], \"catalogVersion\": 0").body()).contains("where leaders live");
        assertThat(cluster.status(1).getPreferredZonesList()).isEmpty();
    }

    private static Http.Reply prefer(String zones) {
        return cluster.http(1).post("/v1/admin/leaders", "{\"zones\": " + zones + "}");
    }

    private void awaitLeadersOn(Integer... nodes) {
        Await.until(
                "just " + List.of(nodes) + " lead",
                Await.LIMIT.multipliedBy(3),
                () -> cluster.nodes().health().isServing()
                        && areAsPreferred(
                                cluster.statuses()
                                        .filter(status -> status.getGroupsLed() > 0)
                                        .map(status -> status.getSelf().getId())
                                        .sorted()
                                        .toList(),
                                List.of(nodes)));
    }

    /// Spread leaders use every preferred node.
    boolean areAsPreferred(List<Integer> leading, List<Integer> preferred) {
        return leading.equals(preferred);
    }
}
