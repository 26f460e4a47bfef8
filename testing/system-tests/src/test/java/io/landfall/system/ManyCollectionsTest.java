package io.landfall.system;

import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Collection;
import io.landfall.client.Outcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ManyCollectionsTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5);

    @Test
    void threeHundredCollectionsServeWithEvenLeadersAlsoAfterACrash() {
        List<String> collections = cluster.newCollections("lane", 300);

        assertThat(cluster.client().listCollections())
                .extracting(Collection::getName)
                .containsExactlyInAnyOrderElementsOf(collections);
        addOneToEach(collections);
        cluster.awaitEvenLeaders();
        assertThat(cluster.leaderships()).hasSize(5).allMatch(led -> led >= 60);

        cluster.nodes().kill(3);
        addOneToEach(collections);
        cluster.nodes().killAll();
        cluster.nodes().up();

        cluster.awaitEvenLeaders();
        assertThat(collections)
                .allMatch(collection -> cluster.client().read(collection, "n").getInt() == 2);
    }

    private static void addOneToEach(List<String> collections) {
        List<CompletableFuture<Outcome>> outcomes = collections.stream()
                .map(collection -> CompletableFuture.supplyAsync(
                        () -> cluster.client().transact(unique("add"), tx -> tx.add(collection, "n", 1)),
                        Thread::startVirtualThread))
                .toList();
        assertThat(outcomes.stream().map(CompletableFuture::join)).hasOnlyElementsOfType(Outcome.Committed.class);
    }
}
