package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.ClusterNodes;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiscoveryTest implements Discovery.Host {
    private final Set<String> open = new HashSet<>();
    private final Set<String> down = new HashSet<>();
    private final Discovery discovery = new Discovery(this);

    @Test
    void itKeepsASpareInEachZoneAndAddsLeaders() {
        discovery.learn(nodes("a", 0, 30));
        assertThat(open).map(address -> address.substring(0, 2)).containsExactlyInAnyOrder("z1", "z2");
        down.addAll(open);
        discovery.review();
        assertThat(open).hasSize(4);
        discovery.leads(0);
        discovery.leads(3);
        assertThat(open).hasSize(5).contains("z0:3");
    }

    @Test
    void itLeavesNodesThatHaveGoneAndThoseOfAnotherCluster() {
        discovery.learn(nodes("a", 0, 5));
        IntStream.range(0, 5).forEach(discovery::leads);
        discovery.learn(nodes("a", 3, 8));
        assertThat(open).contains("z0:3", "z1:4").doesNotContain("z1:1", "z2:2");
        IntStream.range(3, 8).forEach(discovery::leads);
        discovery.learn(nodes("b", 3, 8));
        assertThat(open).hasSize(3);
    }

    @Test
    void aNodeThatIsBehindTakesNoLinkAway() {
        discovery.learn(nodes("a", 0, 10).toBuilder().setCatalogVersion(5).build());
        discovery.leads(9);
        discovery.learn(nodes("a", 0, 5));
        assertThat(open).contains("z0:9");
    }

    @Test
    void inAVeryLargeClusterItCallsAFewNodesOfTheNearestZone() {
        discovery.learn(nodes("a", 0, 1_000));
        assertThat(discovery.timed(0, 2_000)).isTrue();
        assertThat(discovery.timed(2, 300)).isTrue();
        assertThat(discovery.timed(0, 2_000)).isFalse();
        IntStream.range(0, 1_000).forEach(discovery::leads);
        discovery.review();
        assertThat(open)
                .hasSize(Discovery.GATEWAYS + 1)
                .filteredOn(address -> address.startsWith("z2"))
                .hasSize(Discovery.GATEWAYS);
    }

    private static ClusterNodes nodes(String founding, int from, int to) {
        ClusterNodes.Builder nodes = ClusterNodes.newBuilder().setFounding(founding);
        IntStream.range(from, to)
                .forEach(id -> nodes.addNodesBuilder()
                        .setId(id)
                        .setApi("z" + id % 3 + ":" + id)
                        .setZone("z" + id % 3));
        return nodes.build();
    }

    @Override
    public boolean isGiven(ClusterNodes.Node node) {
        return node.getId() == 0;
    }

    @Override
    public boolean isDown(ClusterNodes.Node node) {
        return down.contains(node.getApi());
    }

    @Override
    public void open(String address, String founding) {
        assertThat(open.add(address)).isTrue();
    }

    @Override
    public void close(String address) {
        assertThat(open.remove(address)).isTrue();
    }
}
