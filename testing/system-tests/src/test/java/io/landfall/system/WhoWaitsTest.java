package io.landfall.system;

import static io.landfall.api.Faults.Stall.Step.COMMIT;
import static io.landfall.system.TestCluster.seconds;
import static io.landfall.system.TestCluster.stall;
import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.PartialFeedRequest;
import io.landfall.api.PartialFeedResponse;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// What is promised not to wait is answered while the obstacle still stands, so no test here needs a fast machine.
/// Seven nodes hold groups on two sets of five. Without nodes 2, 3 and 4, one set has no majority and the other has.
class WhoWaitsTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(7).withSteadyLeaders();

    private static final List<Integer> LOST_NODES = List.of(2, 3, 4);
    private static final int LONGEST_HOLD_SECONDS = 60;

    private final Landfall landfall = cluster.clientOf(5);
    private final String invoices = cluster.newCollection("invoices");
    private final String capacity = cluster.newCollection("capacity");
    private final List<String> fed = new ArrayList<>();
    private String cursor = "";

    @Test
    void aPlainReadNeitherWaitsForAStagedPartNorShowsIt() {
        assertThat(landfall.submit(new Draft().put(capacity, "lane", 2).build(unique("stock"))))
                .isInstanceOf(Outcome.Committed.class);
        cluster.setFaults(stall(capacity, COMMIT));
        CompletableFuture<Outcome> booking = landfall.async()
                .submit(new Draft()
                        .add(invoices, "owed", 950).put(capacity, "lane", 0).toBuilder(unique("booking"))
                                .setHold(seconds(LONGEST_HOLD_SECONDS))
                                .setTimeout(seconds(30))
                                .build());
        Await.until("the invoice lands", () -> landfall.read(invoices, "owed").getInt() == 950);

        Landfall withinTheHold = landfall.withDeadline(Duration.ofSeconds(LONGEST_HOLD_SECONDS / 2));
        assertThat(withinTheHold.read(capacity, "lane").getInt()).isEqualTo(2);
        assertThat(booking).isNotDone();

        cluster.heal();
        assertThat(booking.join()).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aLedgerShardWithoutAMajorityDelaysOnlyItsOwnPartials() {
        List<String> all = Stranded.bookings(cluster, invoices, capacity, 60).stream()
                .map(Outcome::id)
                .toList();
        cluster.awaitQuiet();
        LOST_NODES.forEach(cluster.nodes()::kill);
        List<String> answered = thoseThatCanBeLookedUp(all);
        assertThat(answered).isNotEmpty().hasSizeLessThan(all.size());

        Await.until("the other shards' partials are fed", () -> {
            assertThat(nextPage().getCaughtUp()).isFalse();
            return fed.containsAll(answered);
        });

        cluster.start(LOST_NODES);
        Await.until("the feed catches up", () -> nextPage().getCaughtUp());
        assertThat(fed).containsExactlyInAnyOrderElementsOf(all);
    }

    private List<String> thoseThatCanBeLookedUp(List<String> ids) {
        Await.until(
                "the surviving groups have leaders",
                () -> cluster.nodes().health().groups().stream().allMatch(group -> group.spare() < 0 || group.led()));
        Landfall impatient = landfall.withDeadline(Duration.ofSeconds(5));
        return ids.stream()
                .map(id -> impatient.async().lookup(id).handle((_, error) -> error == null ? id : ""))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .filter(id -> !id.isEmpty())
                .toList();
    }

    private PartialFeedResponse nextPage() {
        PartialFeedResponse page = landfall.partialFeed(
                PartialFeedRequest.newBuilder().setCursor(cursor).build());
        page.getEventsList().forEach(event -> fed.add(event.getPartial().getId()));
        cursor = page.getCursor();
        return page;
    }
}
