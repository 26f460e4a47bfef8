package io.landfall.system;

import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import io.grpc.ManagedChannel;
import io.landfall.api.Change;
import io.landfall.api.ChangesRequest;
import io.landfall.api.LandfallGrpc;
import io.landfall.api.PartialFeedRequest;
import io.landfall.client.Credentials;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// The same streams through the Java client, gRPC and server-sent events, while nodes die under them.
class StreamsTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5).withSteadyLeaders();

    /// @param position resumes after it
    private record Item(String position, String transaction) {}

    private final Landfall landfall = cluster.client();
    private final String invoices = cluster.newCollection("invoices");
    private final String capacity = cluster.newCollection("capacity");
    private final List<AutoCloseable> connections = new CopyOnWriteArrayList<>();

    @AfterEach
    void hangUp() throws Exception {
        for (AutoCloseable connection : connections) {
            connection.close();
        }
    }

    @Test
    void changesComeOnceAndInOrderWhileTwoLeadersDie() {
        int bystander = (cluster.leaderOf(invoices) + 1) % 5;
        List<List<Item>> readers = List.of(
                collect(() -> ownClient().followChanges(invoices, 0).map(StreamsTest::item)),
                collect(() -> grpcChanges(bystander, "")),
                collect(() -> events(bystander, "/v1/collections/" + invoices + "/changes/follow", "", "transaction")));

        write(40);
        cluster.nodes().kill(cluster.leaderOf(invoices));
        write(40);
        int second = cluster.leaderOf(invoices);
        cluster.nodes().kill(second != bystander ? second : otherThan(bystander));
        write(40);

        List<Item> all = landfall.changes(invoices, 0).map(StreamsTest::item).toList();
        assertThat(all).hasSize(120);
        assertAllRead(readers, all.stream().map(Item::transaction).toList());
        assertThat(readers).containsOnly(all);
        int another = otherThan(bystander);
        String cursor = all.get(69).position();
        assertThat(grpcChanges(another, cursor).limit(50).toList()).isEqualTo(all.subList(70, 120));
        assertThat(events(another, "/v1/collections/" + invoices + "/changes/follow?after=3", cursor, "transaction")
                        .limit(50)
                        .toList())
                .isEqualTo(all.subList(70, 120));
    }

    @Test
    void partialsComeOnceWhileCoordinatorsDieAndWhereverTheStreamResumes() {
        List<List<Item>> readers = List.of(
                collect(() -> ownClient()
                        .followPartials("")
                        .map(next -> new Item(next.cursor(), next.partial().id()))),
                collect(() -> grpcPartials(0, "")),
                collect(() -> events(0, "/v1/partials/follow", "", "id")));
        List<String> all = new ArrayList<>(strand());
        landfall.acknowledge(all.getFirst(), "a closed partial is no gap");

        cluster.nodes().kill(1);
        cluster.nodes().kill(2);
        Await.until("the other three serve", () -> cluster.nodes().health().isServing());
        all.addAll(strand());

        assertAllRead(readers, all);
        List<Item> head = readers.getFirst().subList(0, 7);
        List<String> rest = transactions(readers.getFirst().subList(7, all.size()));
        String cursor = head.getLast().position();
        assertThat(transactions(grpcPartials(3, cursor).limit(rest.size()).toList()))
                .containsExactlyInAnyOrderElementsOf(rest);
        assertThat(transactions(events(4, "/v1/partials/follow", cursor, "id")
                        .limit(rest.size())
                        .toList()))
                .containsExactlyInAnyOrderElementsOf(rest);
        assertThat(landfall.partialFeed(PartialFeedRequest.newBuilder()
                                .setOnlyOpen(true)
                                .build())
                        .getEventsList())
                .map(event -> event.getPartial().getId())
                .containsExactlyInAnyOrderElementsOf(all.subList(1, all.size()));
    }

    @Test
    void aMistakeIsAnErrorAndNotASilentStream() {
        cluster.http(0).get("/v1/collections/none/changes/follow").refused(404);
        cluster.http(0)
                .get("/v1/collections/" + invoices + "/changes/follow?local=true")
                .refused(400);
        cluster.http(0).get("/v1/partials/follow?cursor=nonsense").refused(400);
        assertThat(cluster.http(0)
                        .get("/v1/partials/feed?cursor=" + beyondTheFeed())
                        .refused(400))
                .contains("not from this cluster");
        assertThatThrownBy(() -> grpcPartials(0, "nonsense").findFirst()).hasMessageContaining("INVALID_ARGUMENT");
    }

    @Test
    void aRevisionThatTheCollectionHasNotReachedIsRefusedByEveryInterface() {
        write(1);
        String why = "is only at revision 1";
        String changes = "/v1/collections/" + invoices + "/changes";
        String ahead = landfall.currentCursor(invoices).replace(":1@", ":2@");

        for (String rest : List.of("?cursor=", "?wait=10s&cursor=", "/follow?cursor=")) {
            assertThat(cluster.http(0).get(changes + rest + ahead).refused(400)).contains(why);
        }
        assertThatThrownBy(() -> grpcChanges(0, ahead).findFirst()).hasMessageContainingAll("INVALID_ARGUMENT", why);
        assertThatThrownBy(() -> landfall.changes(invoices, ahead).findFirst()).hasMessageContaining(why);
        assertThatThrownBy(() -> landfall.followChanges(invoices, ahead).findFirst())
                .hasMessageContaining(why);
        assertThat(landfall.changes(invoices, landfall.currentCursor(invoices))).isEmpty();
        cluster.http(0).get(changes + "?local=true&cursor=" + ahead).ok();
    }

    @Test
    void aRevisionWithoutItsClusterIsRefusedByEveryInterface() {
        write(2);
        String why = "a revision alone";
        String changes = "/v1/collections/" + invoices + "/changes";

        for (String rest : List.of("?after=1", "?after=1&cluster=", "/follow?after=1", "?cursor=1")) {
            assertThat(cluster.http(0).get(changes + rest).refused(400)).contains(why);
        }
        assertThat(follow(0, changes + "/follow", "1").statusCode()).isEqualTo(400);
        var bare =
                ChangesRequest.newBuilder().setCollection(invoices).setAfter(1).build();
        assertThatThrownBy(() -> stub(0).followChanges(bare).next()).hasMessageContainingAll("INVALID_ARGUMENT", why);
        assertThatThrownBy(() -> landfall.followChanges(invoices, 1).findFirst())
                .hasMessageContaining(why);

        String named = cluster.http(0).changesAfter(invoices).replace("?", "/follow?") + 0;
        assertThat(events(0, named, "1", "revision").findFirst())
                .contains(new Item(landfall.currentCursor(invoices), "2"));
    }

    @Test
    void aCursorOfAnotherClusterIsRefusedThoughThisOneHasAsManyPartials() {
        String given =
                cluster.http(0).get("/v1/partials/feed").ok().path("cursor").asText();
        byte[] foreign = Base64.getUrlDecoder().decode(given);
        foreign[Math.min(1, foreign.length - 1)] ^= 1;

        cluster.http(1).get("/v1/partials/feed?cursor=" + given).ok();
        String cursor = Base64.getUrlEncoder().withoutPadding().encodeToString(foreign);
        assertThat(cluster.http(1).get("/v1/partials/feed?cursor=" + cursor).refused(400))
                .contains("from another cluster");
    }

    /// This cluster's cursor, at position 16,383 of the first shard.
    private static String beyondTheFeed() {
        String given =
                cluster.http(0).get("/v1/partials/feed").ok().path("cursor").asText();
        byte[] cursor = Arrays.copyOf(Base64.getUrlDecoder().decode(given), 8);
        System.arraycopy(new byte[] {1, -1, 127}, 0, cursor, 5, 3);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(cursor);
    }

    private void write(int count) {
        LongStream.range(0, count)
                .mapToObj(_ -> landfall.async()
                        .transact(
                                unique("write"), tx -> CompletableFuture.completedFuture(tx.add(invoices, "owed", 1))))
                .toList()
                .forEach(outcome -> assertThat(outcome.join()).isInstanceOf(Outcome.Committed.class));
    }

    private List<String> strand() {
        return Stranded.bookings(cluster, invoices, capacity, 12).stream()
                .map(Outcome::id)
                .toList();
    }

    private static int otherThan(int node) {
        return cluster.running().stream()
                .filter(other -> other != node)
                .findFirst()
                .orElseThrow();
    }

    private static void assertAllRead(List<List<Item>> readers, List<String> expected) {
        Await.until(
                "every reader has caught up",
                () -> readers.stream().allMatch(read -> transactions(read).containsAll(expected)));
        readers.forEach(read -> assertThat(transactions(read)).containsExactlyInAnyOrderElementsOf(expected));
    }

    /// Reads in the background, until its connection is closed.
    private static List<Item> collect(Supplier<Stream<Item>> source) {
        List<Item> items = new CopyOnWriteArrayList<>();
        var _ = CompletableFuture.runAsync(() -> source.get().forEach(items::add), Thread::startVirtualThread);
        return items;
    }

    private Landfall ownClient() {
        Landfall own = Landfall.connect(cluster.addresses());
        connections.add(own);
        return own;
    }

    private Stream<Item> grpcChanges(int node, String cursor) {
        var request = ChangesRequest.newBuilder()
                .setCollection(invoices)
                .setCursor(cursor)
                .setLimit(7);
        return Streams.stream(stub(node).followChanges(request.build()))
                .flatMap(page -> page.getChangesList().stream())
                .map(StreamsTest::item);
    }

    private Stream<Item> grpcPartials(int node, String cursor) {
        var request = PartialFeedRequest.newBuilder().setCursor(cursor).setLimit(3);
        return Streams.stream(stub(node).followPartials(request.build()))
                .flatMap(page -> page.getEventsList().stream())
                .map(event -> new Item(event.getCursor(), event.getPartial().getId()));
    }

    private LandfallGrpc.LandfallBlockingStub stub(int node) {
        ManagedChannel channel =
                Credentials.none().channelTo(cluster.nodes().node(node).api()).build();
        connections.add(channel::shutdownNow);
        return LandfallGrpc.newBlockingStub(channel);
    }

    private HttpResponse<Stream<String>> follow(int node, String path, String lastEventId) {
        HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        connections.add(client::shutdownNow);
        var request = HttpRequest.newBuilder(
                        URI.create("http://" + cluster.nodes().node(node).api() + path))
                .header("Last-Event-ID", lastEventId);
        return client.sendAsync(request.build(), BodyHandlers.ofLines()).join();
    }

    private Stream<Item> events(int node, String path, String lastEventId, String field) {
        Iterator<String> lines = follow(node, path, lastEventId)
                .body()
                .filter(line -> line.startsWith("id: ") || line.startsWith("data: "))
                .map(line -> line.substring(line.indexOf(' ') + 1))
                .iterator();
        return Stream.generate(
                () -> new Item(lines.next(), Http.json(lines.next()).path(field).asText()));
    }

    private static Item item(Change change) {
        return new Item(change.getCursor(), change.getTransaction());
    }

    private static List<String> transactions(List<Item> items) {
        return items.stream().map(Item::transaction).toList();
    }
}
