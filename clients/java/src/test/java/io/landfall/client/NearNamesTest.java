package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Call;
import io.landfall.api.ReadRequest;
import io.landfall.api.Route;
import io.landfall.api.Transaction;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NearNamesTest {
    private static final int SHARDS = 60;
    private static final String PREFIX = "café-";

    private final NodeChooser chooser = new NodeChooser(List::of, List.of(), node -> {});

    @Test
    void namesAreDistinctUuidsThatGoToTheShardsOfTheCollectionsLeader() {
        learnThatEachNodeLeadsFourShards();
        learnLeaderOf("lanes", 3);
        learnLeaderOf("invoices", 3);

        List<String> names = draw("lanes", "unread", "invoices");

        assertThat(names).doesNotHaveDuplicates().allMatch(name -> name.startsWith(PREFIX) && name.endsWith("fe"));
        assertThat(names)
                .map(name -> UUID.fromString(name.substring(PREFIX.length())))
                .allMatch(id -> id.version() == 7 && id.variant() == 2);
        List<Integer> shards = shardsOf(names);
        assertThat(shards.stream().filter(shard -> shard / 4 == 3).count()).isBetween(9_880L, 9_999L);
        assertThat(List.of(12, 13, 14, 15))
                .allMatch(own -> shards.stream().filter(own::equals).count() > 1_800);
    }

    @Test
    void collectionsWithSeveralLeadersGetAnyShard() {
        learnThatEachNodeLeadsFourShards();
        learnLeaderOf("lanes", 3);
        learnLeaderOf("invoices", 4);

        assertThat(shardsOf(draw("lanes", "invoices")).stream().distinct()).hasSize(SHARDS);
    }

    @Test
    void aClientThatKnowsNoLeaderDoesNotClaimToChoose() {
        assertThat(draw("unread")).doesNotHaveDuplicates().noneMatch(name -> name.endsWith("fe"));
    }

    private List<String> draw(String... collections) {
        return Stream.generate(() -> chooser.nameNear(PREFIX, List.of(collections)))
                .limit(10_000)
                .toList();
    }

    private static List<Integer> shardsOf(List<String> names) {
        return names.stream().map(name -> NodeChooser.shardOf(name, SHARDS)).toList();
    }

    private void learnThatEachNodeLeadsFourShards() {
        for (int id = 0; id < 2_000; id++) {
            Call.Builder submit =
                    Call.newBuilder().setSubmit(Transaction.newBuilder().setId("t" + id));
            chooser.learn(submit, route(NodeChooser.shardOf("t" + id, SHARDS) / 4));
        }
    }

    private void learnLeaderOf(String collection, int node) {
        chooser.learn(Call.newBuilder().setRead(ReadRequest.newBuilder().setCollection(collection)), route(node));
    }

    private static Route route(int node) {
        return Route.newBuilder().setNode(node).setLedgerShards(SHARDS).build();
    }
}
