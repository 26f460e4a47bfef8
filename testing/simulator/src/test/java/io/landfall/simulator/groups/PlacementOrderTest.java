package io.landfall.simulator.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.Groups;
import io.landfall.replication.RaftSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlacementOrderTest {
    /// Two loops can take in the catalog one after the other, and their tasks for a third can then swap.
    @Test
    void aPlacementThatArrivesAfterANewerOneStartsNoMember() {
        Cluster cluster = new Cluster(1, 0, RaftSettings.defaults()).bootAll();
        cluster.boot(5);
        cluster.world.runFor(Duration.ofSeconds(1));
        Groups.Placement older = cluster.placement(List.of(0, 1, 2, 3, 5), 0);
        Groups.Placement newer = cluster.placement(Cluster.FOUNDERS, 0);

        cluster.place(5, 0, newer);
        cluster.node(5).place(0, older);
        cluster.world.runFor(Duration.ofSeconds(1));
        assertThat(cluster.status(5)).isEmpty();
    }
}
