package io.landfall.system;

import static io.landfall.system.DrivenClient.brief;
import static io.landfall.system.DrivenClient.texts;
import static io.landfall.system.EveryClient.play;
import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// What every client and plain HTTP promise while nodes die, freeze or are cut off. See `clients/conformance.md`.
class FaultsConformanceTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5);

    @RegisterExtension
    static final EveryClient every = new EveryClient();

    private final ClientDriver.Settings settings = ClientDriver.Settings.of(cluster.addresses());
    private final List<DrivenClient> clients = every.of(settings);
    private final List<DrivenClient> transactors = every.withPlainHttp(settings);
    private final String orders = cluster.newCollection("orders");
    private final String capacity = cluster.newCollection("capacity");

    @Test
    void bookingsLandOnceAndStreamsHaveNoGapWhileTwoNodesDie() {
        bookThrough(
                () -> cluster.nodes().kill(cluster.leaderOf(capacity)),
                () -> cluster.nodes().kill(cluster.leaderOf(orders)));
    }

    /// Nothing shows when a client has found the others, so a try in which one had not is repeated.
    @Test
    void aClientThatIsGivenOneAddressOutlivesItsNode() {
        List<DrivenClient> ofOne =
                every.of(ClientDriver.Settings.of(cluster.nodes().node(4).api()).withDeadlineMillis(10_000));
        Await.until("all read without the node that they were given", Await.LIMIT.multipliedBy(3), () -> {
            cluster.nodes().resume(4);
            Await.until("all read", () -> allRead(ofOne));
            cluster.nodes().pause(4);
            return allRead(ofOne);
        });
    }

    private boolean allRead(List<DrivenClient> some) {
        return some.stream().map(client -> client.start("read", orders, "k")).toList().stream()
                .allMatch(answer -> answer.join().has("result"));
    }

    /// Whichever node a client is using, one of these faults meets it.
    @Test
    void theSameHoldsWhileNodesThatClientsStillReachAreCutOffOrFrozen() {
        bookThrough(() -> cluster.partition(List.of(0, 1)), () -> cluster.partition(List.of(2, 3)), () -> {
            cluster.heal();
            cluster.nodes().pause(4);
        });
    }

    /// Each fault strikes while every client has bookings under way, and follows the orders.
    private void bookThrough(Runnable... faults) {
        int wave = 8;
        int total = 2 * wave * transactors.size() * faults.length;
        cluster.client().transact(unique("stock"), tx -> tx.put(capacity, "lane", total));
        List<CompletableFuture<JsonNode>> followers = clients.stream()
                .map(client -> client.start("followChanges", orders, 0, total))
                .toList();
        List<CompletableFuture<JsonNode>> bookings = new ArrayList<>();
        Runnable startWave =
                () -> transactors.forEach(client -> IntStream.range(0, wave).forEach(_ -> {
                    String name = unique(client.language());
                    String[] steps = {
                        "take " + orders + " " + name + " 0", "add " + capacity + " lane -1 0",
                    };
                    bookings.add(client.startTransact(name, steps));
                }));

        for (Runnable fault : faults) {
            startWave.run();
            fault.run();
            startWave.run();
            assertThat(bookings)
                    .map(CompletableFuture::join)
                    .allSatisfy(answer -> assertThat(brief(answer.path("result")))
                            .as("%s", answer)
                            .matches("COMMITTED \\S+"));
        }

        assertThat(cluster.client().read(capacity, "lane").getInt()).isZero();
        List<String> changes = clients.getFirst().list("changes", orders, 0);
        assertThat(changes.stream().map(change -> change.split(" ", -1)[1]))
                .containsExactlyInAnyOrderElementsOf(bookings.stream()
                        .map(booking -> booking.join().at("/result/id").asText())
                        .toList());
        play(
                clients,
                client -> assertThat(texts(client.resultOf(followers.get(clients.indexOf(client)))))
                        .isEqualTo(changes));
    }
}
