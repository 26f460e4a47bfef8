package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Timestamps;
import io.landfall.api.Answer;
import io.landfall.api.ClusterChangesResponse;
import io.landfall.api.ClusterEvent;
import io.landfall.api.CollectionChange;
import io.landfall.api.Retention;
import io.landfall.core.directory.Catalog;
import io.landfall.core.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// All times are simulated.
class ClusterStreamTest {
    @AutoClose
    private final Scene scene = new Scene("a", "b");

    private long slowestPageNanos;

    @Test
    void aSmallChangeHasEveryEarlierValueHoweverManyTransactionsWroteThem() {
        IntStream.range(0, 1500).forEach(n -> scene.commit(part("a", text("k" + n, 20))));
        String start = follow();
        scene.commit(part("a", each(1500, n -> put("k" + n, 0, ""))));

        assertThat(pagesFrom(start, 100))
                .flatMap(ClusterStreamTest::changes)
                .flatMap(CollectionChange::getWritesList)
                .filteredOn(write -> write.hasBefore())
                .size()
                .isEqualTo(1500);
    }

    /// A write in an answer is charged about 240 bytes, and a tenant's share may be 32 MiB.
    @Test
    void shortWritesAreSpreadOverPagesThatFitATenantsShare() {
        String start = follow();
        IntStream.range(0, 80).forEach(_ -> scene.commit(part("a", each(1000, n -> put("k" + n, 1, "")))));

        List<Integer> writes = pagesFrom(start, 1000).stream()
                .map(page -> changes(page).stream()
                        .mapToInt(CollectionChange::getWritesCount)
                        .sum())
                .toList();

        assertThat(writes).allMatch(count -> count < 50_000);
        assertThat(writes.stream().mapToInt(count -> count).sum()).isEqualTo(80_000);
    }

    @Test
    void aReaderWithNoCursorGetsAllThatFollowsItsFirstMarkWhileShardsPruneAtDifferentTimes() {
        var _ = follow();
        keepFeed(32);
        for (int n = 1; n <= 400; n++) {
            scene.commit(part("a", put("k", n, "")));
            scene.pass(0.2);
            if (n % 50 == 0 && n < 200) {
                scene.setFaults("step_down: true");
            }
            if (n % 25 == 0 && n > 200) {
                // Pruning stops, so that it cannot overtake the reader.
                keepFeed(86_400);
                assertThat(pagesFrom("", 1).stream()
                                .flatMap(page -> page.getEventsList().stream())
                                .dropWhile(ClusterEvent::hasTransaction)
                                .filter(ClusterEvent::hasTransaction)
                                .map(event -> (int)
                                        event.getTransaction().getChanges(0).getRevision())
                                .sorted()
                                .toList())
                        .satisfies(ClusterStreamTest::assertNoGap)
                        .endsWith(n);
                keepFeed(32);
            }
        }
    }

    @Test
    void aPageDoesNotReadWhatLandedBetweenItsTransactions() {
        String start = follow();
        scene.setFaults("stalls { collection: 'b' step: COMMIT }");
        var holdsUpCuts = scene.startSubmit(part("a", put("x", 1, "")) + part("b", put("x", 1, "")));
        scene.pass(2);
        Stream.concat(namesOf(2).limit(200), namesOf(1).limit(1))
                .forEach(id -> scene.call("submit { id: '" + id + "' " + part("a", text("k", 60_000)) + " }"));
        scene.setFaults("");
        assertThat(holdsUpCuts.get().hasOutcome()).isTrue();
        scene.pass(5);
        for (int link = 0; link < 25; link++) {
            if (link / 5 != link % 5) {
                scene.world.wires().delay(link / 5, link % 5, Duration.ofMillis(50));
            }
        }

        assertThat(pagesFrom(start, 8)).flatMap(ClusterStreamTest::changes).hasSize(203);
        assertThat(Duration.ofNanos(slowestPageNanos)).isLessThan(Duration.ofMillis(1500));
    }

    private Stream<String> namesOf(int shard) {
        Catalog catalog = Catalog.founded(
                IntStream.range(0, 5)
                        .mapToObj(id -> new Catalog.Node(id, "", "", "", "m" + id))
                        .toList(),
                2);
        return Stream.iterate(0, n -> n + 1).map(n -> "n" + n).filter(name -> catalog.shardOf(Bytes.of(name)) == shard);
    }

    private void keepFeed(int seconds) {
        var set = scene.cluster
                .host(0)
                .nodeService()
                .retain(Scene.parse("feed { seconds: " + seconds + " }", Retention.class));
        scene.pass(2);
        assertThat(set).isCompleted();
    }

    private static void assertNoGap(List<? extends Integer> revisions) {
        assertThat(revisions).doesNotHaveDuplicates().hasSize(revisions.getLast() - revisions.getFirst() + 1);
    }

    @Test
    void aFilterGivesEachTransactionOfItsCollectionsOnceWithOnlyTheirChanges() {
        scene.call("create_collection { name: 'a.2' }");
        String start = follow();
        scene.commit(part("a", put("k", 1, "")) + part("b", put("k", 1, "")));
        scene.commit(part("b", put("k", 2, "")));
        scene.commit(part("a.2", put("k", 3, "")));
        scene.makePartial("torn", "b", "a", put("missing", 1, ""));

        for (int limit : List.of(1, 100)) {
            assertThat(landed(pagesFrom(start, limit, "collections: 'a'")))
                    .containsExactlyInAnyOrder("t0 COMMITTED [a]", "t3 COMMITTED [a]", "torn PARTIAL []");
            assertThat(landed(pagesFrom(start, limit, "collections: 'a.*' collections: 'b'")))
                    .containsExactlyInAnyOrder(
                            "t0 COMMITTED [b]", "t1 COMMITTED [b]", "t2 COMMITTED [a.2]", "torn PARTIAL [b]");
        }
        assertThat(scene.call("cluster_changes { collections: 'c' }")
                        .getFailure()
                        .getMessage())
                .contains("no collection 'c'");
        assertThat(scene.call("cluster_changes { collections: 'a**' }")
                        .getFailure()
                        .getMessage())
                .contains("name must be");
    }

    @Test
    void aReaderThatGivesATimeGetsAllThatLandedSinceAndAnErrorIfTheFeedIsYounger() {
        String tooEarly = since(scene.submit(part("a", put("k", 0, ""))));
        var _ = follow();
        List<String> times = new ArrayList<>();
        for (int n = 1; n <= 40; n++) {
            scene.pass(2.5);
            times.add(since(scene.submit(part("a", put("k", n, "")))));
        }

        for (int n = 1; n <= 40; n++) {
            assertThat(landed(pagesFrom("", 1000, times.get(n - 1))))
                    .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(n, 40)
                            .mapToObj(i -> "t" + i + " COMMITTED [a]")
                            .toList());
        }
        assertThat(landed(pagesFrom("", 1000, "since { seconds: 9999999999 }"))).isEmpty();
        assertThat(scene.call("cluster_changes { " + tooEarly + " }")
                        .getFailure()
                        .getMessage())
                .contains("does not reach back", "its oldest cut is from");
    }

    @Test
    void aReaderThatGivesATimeMissesNothingOfItHoweverTheClocksWentBack() {
        var _ = follow();
        List<Answer> commits = new ArrayList<>();
        for (long skewSeconds : new long[] {0, -600, 0, 86_400, -20, -600}) {
            scene.cluster.members().forEach(host -> host.machine.skewClocks(skewSeconds * 1_000_000, 1));
            for (int n = 0; n < 4; n++) {
                scene.pass(skewSeconds == -600 ? 8 : 3);
                commits.add(scene.submit(part("a", put("k", n, ""))));
            }
        }

        for (int asked : new int[] {0, 3, 8, 11, 13, 17}) {
            Timestamp time = commits.get(asked).getOutcome().getTime();
            assertThat(landed(pagesFrom("", 1000, since(commits.get(asked)))))
                    .containsAll(commits.stream()
                            .map(Answer::getOutcome)
                            .filter(outcome -> Timestamps.compare(outcome.getTime(), time) >= 0)
                            .map(outcome -> outcome.getId() + " COMMITTED [a]")
                            .toList());
        }
        assertThat(landed(pagesFrom("", 1000, since(commits.get(8))))).doesNotContain("t6 COMMITTED [a]");
    }

    @Test
    void aReaderThatIsBehindIsGivenTheCutsOnBothSidesOfAStepBack() {
        String start = follow();
        for (long skewSeconds : new long[] {0, -600, 0, 20, 0}) {
            scene.cluster.members().forEach(host -> host.machine.skewClocks(skewSeconds * 1_000_000, 1));
            scene.pass(30);
        }

        List<Long> seconds = pagesFrom(start, 1000).stream()
                .flatMap(page -> page.getEventsList().stream())
                .map(event -> event.getTime().getSeconds())
                .toList();

        assertThat(seconds).hasSizeLessThan(20);
        assertThat(IntStream.range(1, seconds.size())
                        .mapToObj(i -> seconds.get(i - 1) - seconds.get(i))
                        .filter(back -> back > 1))
                .satisfiesExactly(
                        back -> assertThat(back).isBetween(597L, 600L),
                        back -> assertThat(back).isBetween(17L, 20L));
    }

    private static String since(Answer commit) {
        return "since { " + commit.getOutcome().getTime() + " }";
    }

    private static List<String> landed(List<ClusterChangesResponse> pages) {
        return pages.stream()
                .flatMap(page -> page.getEventsList().stream())
                .filter(ClusterEvent::hasTransaction)
                .map(ClusterEvent::getTransaction)
                .map(each -> each.getOutcome().getId() + " " + each.getOutcome().getOutcome() + " "
                        + each.getChangesList().stream()
                                .map(CollectionChange::getCollection)
                                .toList())
                .toList();
    }

    private String follow() {
        return scene.call("cut { follow: true }").getCut().getCursor();
    }

    private List<ClusterChangesResponse> pagesFrom(String start, int limit) {
        return pagesFrom(start, limit, "");
    }

    private List<ClusterChangesResponse> pagesFrom(String start, int limit, String fields) {
        scene.pass(2);
        List<ClusterChangesResponse> pages = new ArrayList<>();
        do {
            String cursor = pages.isEmpty() ? start : pages.getLast().getCursor();
            long askedNanos = scene.world.nowNanos();
            Answer answer =
                    scene.call("cluster_changes { limit: " + limit + " cursor: '" + cursor + "' " + fields + " }");
            assertThat(answer.getFailure().getMessage())
                    .as("after %d pages", pages.size())
                    .isEmpty();
            slowestPageNanos = Math.max(slowestPageNanos, scene.world.nowNanos() - askedNanos);
            pages.add(answer.getClusterChanges());
        } while (!pages.getLast().getCaughtUp());
        return pages;
    }

    private static List<CollectionChange> changes(ClusterChangesResponse page) {
        return page.getEventsList().stream()
                .flatMap(event -> event.getTransaction().getChangesList().stream())
                .toList();
    }

    private static String each(int count, IntFunction<String> action) {
        return IntStream.range(0, count).mapToObj(action).collect(joining());
    }

    private static String text(String key, int length) {
        return "actions { put { key: '" + key + "' text: '" + "x".repeat(length) + "' } }";
    }
}
