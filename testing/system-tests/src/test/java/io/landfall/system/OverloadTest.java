package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.SaturatedKey;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import io.landfall.client.Outcome;
import io.landfall.client.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// What an application and an operator see of a key that is asked for more than it can serve.
class OverloadTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5).withSteadyLeaders();

    @Test
    void aSaturatedKeyRefusesItsExcessByNameAndEveryOtherBookingCommits() {
        String lanes = cluster.newCollection("lanes");
        Settings impatient = Settings.defaults().withDeadline(Await.LIMIT).withPatience(Duration.ofMillis(5));
        List<CompletableFuture<Outcome>> hot = new ArrayList<>();
        List<CompletableFuture<Outcome>> others = new ArrayList<>();
        try (Landfall landfall = Landfall.connect(cluster.nodes().addresses(), impatient)) {
            for (int i = 0; i < 300; i++) {
                hot.add(increment(landfall, lanes, "hot"));
                others.add(increment(landfall, lanes, "other/" + i));
            }
            assertThat(others).map(CompletableFuture::join).allMatch(Outcome.Committed.class::isInstance);
            List<Throwable> refusals = hot.stream()
                    .map(booking -> booking.handle((_, error) -> error).join())
                    .filter(Objects::nonNull)
                    .toList();

            SaturatedKey key =
                    SaturatedKey.newBuilder().setCollection(lanes).setKey("hot").build();
            assertThat(refusals).isNotEmpty().allSatisfy(error -> {
                assertThat(((LandfallException) error).saturatedKey()).contains(key);
                assertThat(error).hasMessageContainingAll("'hot'", "`add`");
            });
            assertThat(landfall.read(lanes, "hot").getInt()).isEqualTo(hot.size() - refusals.size());
        }

        Await.until("status names the key while it refuses", () -> {
            saturate(lanes);
            var status = CompletableFuture.supplyAsync(() -> Command.landfall(
                    "status", "--cluster", String.join(",", cluster.nodes().addresses())));
            // A node forgets a refusal after 10 s, and a busy machine may take longer to start the command.
            while (!status.isDone()) {
                saturate(lanes);
            }
            return status.join().out().contains("key 'hot' of '" + lanes + "', which is saturated");
        });
    }

    private static void saturate(String lanes) {
        Settings impatient = Settings.defaults().withPatience(Duration.ZERO);
        try (Landfall landfall = Landfall.connect(cluster.nodes().addresses(), impatient)) {
            List<CompletableFuture<?>> bookings = new ArrayList<>();
            for (int i = 0; i < 50; i++) {
                bookings.add(increment(landfall, lanes, "hot").handle((_, error) -> error));
            }
            bookings.forEach(CompletableFuture::join);
        }
    }

    private static CompletableFuture<Outcome> increment(Landfall landfall, String collection, String key) {
        return landfall.async()
                .transact(
                        UUID.randomUUID().toString(),
                        tx -> tx.readInt(collection, key).thenAccept(count -> tx.put(collection, key, count + 1)));
    }
}
