package io.landfall.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.api.ResumeRequest.Listed;
import io.landfall.api.ResumeRequest.Seen;
import io.landfall.core.directory.Catalog;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// Nodes 0 to 4 are members, and node 5 is retired. Every list has nodes 0 to 3, which answer.
class NodeListCheckTest {
    private static final Catalog CATALOG = Catalog.founded(
                    IntStream.range(0, 5)
                            .mapToObj(id -> new Catalog.Node(id, "api" + id, "peer" + id, "", ""))
                            .toList(),
                    1)
            .with(List.of(new Catalog.Node(5, "api5", "peer5", "", "", -1, Catalog.Node.State.RETIRED)));

    @Test
    void aNodeDoesNotAnswerForAnAddressThatMayBeALaterNodes() {
        assertThat(differences(Set.of(), at("api4", node(4)))).isEmpty();
        assertThat(differences(Set.of(), at("api6", node(4))))
                .containsExactly("api6 is node 4, which the cluster knows as api4");
        assertThat(differences(Set.of(), at("api4", node(4)), at("api6", node(5))))
                .containsExactly("api6 is node 5, which the cluster knows as api5");
    }

    @Test
    void oneNodeAtTwoAddressesDoesNotStandForAnother() {
        assertThat(differences(Set.of(), at("api4", node(3))))
                .containsExactly(
                        "api4 is node 3, which the cluster knows as api3", "node 4 at api4 is not on your list");
    }

    @Test
    void aSilentMemberMustBeNamed() {
        assertThat(differences(Set.of(), silent("api4"))).containsExactly("api4 (node 4) does not answer");
        assertThat(differences(Set.of(4), silent("api4"))).isEmpty();
        assertThat(differences(Set.of(4))).isEmpty();
    }

    @Test
    void aNameDoesNotCoverAnotherSilentAddress() {
        assertThat(differences(Set.of(4), silent("api6")))
                .containsExactly("api6 does not answer, and the cluster knows no node there");
    }

    @Test
    void aRetiredNodeMustAnswerSinceAnotherMayHaveTakenItsAddress() {
        assertThat(differences(Set.of(4), at("api5", node(5)))).isEmpty();
        assertThat(differences(Set.of(4, 5), silent("api5"))).hasSize(1);
    }

    @Test
    void anEmptyOrFencedProcessIsNoAnswer() {
        for (NodeStatus.State state : List.of(NodeStatus.State.EMPTY, NodeStatus.State.FENCED)) {
            assertThat(differences(Set.of(), at("api4", node(4).setState(state))))
                    .containsExactly("api4 (node 4) does not answer as a member");
        }
    }

    @Test
    void strangersAndNewerCatalogsAreRefused() {
        assertThat(differences(
                        Set.of(),
                        at("a", node(6)),
                        at("b", node(4).setFounding("theirs")),
                        at("c", node(4).setCatalogVersion(2))))
                .containsExactly(
                        "a is node 6, which the cluster does not know",
                        "b belongs to another cluster",
                        "c knows of later changes, and has yet to pass them on");
    }

    private static List<String> differences(Set<Integer> named, Listed... more) {
        Stream<Listed> four = IntStream.range(0, 4).mapToObj(id -> at("api" + id, node(id)));
        return new NodeListCheck("ours", CATALOG, named)
                .differences(Stream.concat(four, Stream.of(more)).toList());
    }

    private static Seen.Builder node(int id) {
        return Seen.newBuilder()
                .setState(NodeStatus.State.UNCONFIRMED)
                .setFounding("ours")
                .setSelf(NodeInfo.newBuilder().setId(id));
    }

    private static Listed at(String address, Seen.Builder status) {
        return Listed.newBuilder().setAddress(address).setStatus(status).build();
    }

    private static Listed silent(String address) {
        return Listed.newBuilder().setAddress(address).build();
    }
}
