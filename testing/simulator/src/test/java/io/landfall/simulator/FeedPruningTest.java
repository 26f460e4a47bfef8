package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.Answer;
import io.landfall.api.Retention;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The feed is pruned, but not past a reader that does all it can. All times are simulated.
class FeedPruningTest {
    @AutoClose
    private final Scene scene = new Scene("a", "b");

    private String cursor = "";

    @BeforeEach
    void keepTheFeedBriefly() {
        retain("feed { seconds: 24 }");
    }

    @Test
    void aFollowerOutlastsATimeWithoutCutsAndPruningThenGoesOn() {
        String first = scene.call("cut { follow: true }").getCut().getCursor();
        cursor = first;
        scene.setFaults("stalls { collection: 'b' step: COMMIT }");
        var _ = scene.startSubmit(part("a", put("k", 1, "")) + part("b", put("k", 1, "")));
        long transactions = 0;
        for (int second = 0; second < 60; second++) {
            scene.commit(part("a", put("other", second, "")));
            scene.pass(1);
            transactions += readOn(100);
        }

        scene.setFaults("");
        scene.pass(10);
        for (int page = 0; page < 5; page++) {
            transactions += readOn(100);
        }

        assertThat(transactions).isEqualTo(61);
        scene.pass(30);
        assertThat(page(first, 1).getFailure().getMessage()).contains("retention");
    }

    @Test
    void aNewReaderThatGainsOnThePresentIsNotOvertaken() {
        scene.pass(60);

        for (int reader = 0; reader < 5; reader++) {
            cursor = "";
            for (int page = 0; page < 5; page++) {
                assertThat(readOn(1)).isZero();
                scene.pass(page == 0 ? 1.9 : 0.1);
            }
        }
    }

    @Test
    void aNewReaderBeginsAtChangesThatAreKeptHoweverOftenCutsHaveStalled() {
        retain("feed { seconds: 14 } changes { seconds: 32 }");
        for (int stall = 0; stall < 6; stall++) {
            stallCuts();
            write(13, () -> {});
            scene.setFaults("");
            write(2, () -> {});

            cursor = "";
            long transactions = 0;
            for (int page = 0; page < 5; page++) {
                transactions += readOn(100);
            }
            assertThat(transactions).isGreaterThanOrEqualTo(10);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"20", "20 604800", "0 0 0 0 0 0 20", "3600 20"})
    void aNewReaderCanAlwaysBeginAfterTheRetentionOfChangesIsShortened(String secondsInTurn) {
        retain("feed { seconds: 86400 } changes { seconds: 604800 }");
        write(25, () -> {});

        for (String seconds : secondsInTurn.split(" ", -1)) {
            retain("changes { seconds: " + seconds + " }");
        }

        write(30, () -> {
            cursor = "";
            long transactions = 0;
            for (int page = 0; page < 5; page++) {
                transactions += readOn(100);
            }
            assertThat(transactions).isPositive();
        });
        assertThat(scene.call("changes { collection: 'a' after: 1 }").hasFailure())
                .as("old changes are pruned")
                .isEqualTo(secondsInTurn.endsWith("20"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCollectionThatKeepsItsChangesForLessWaitsForCutsAsTheFeedDoes(boolean isDropped) {
        assertThat(scene.call("create_collection { name: 'c' }").hasCollection())
                .isTrue();
        if (!isDropped) {
            retain("collections { name: 'c' changes { seconds: 1 } }");
        }
        cursor = scene.call("cut { follow: true }").getCut().getCursor();
        stallCuts();
        scene.pass(2);
        scene.commit(part("c", put("k", 1, "")));
        if (isDropped) {
            assertThat(scene.call("drop_collection { name: 'c' }").hasCollection())
                    .isTrue();
        }
        int groups = scene.cluster.host(0).status().getGroupsHeld();
        scene.pass(60);

        scene.setFaults("");
        scene.pass(5);
        long transactions = 0;
        for (int page = 0; page < 5; page++) {
            transactions += readOn(100);
        }

        assertThat(transactions).isEqualTo(isDropped ? 3 : 2);
        scene.pass(45);
        if (isDropped) {
            assertThat(scene.cluster.host(0).status().getGroupsHeld()).isEqualTo(groups - 1);
        } else {
            assertThat(scene.call("changes { collection: 'c' }").getFailure().getPrunedThrough())
                    .isEqualTo(1);
        }
    }

    @Test
    void knownIssueANewReaderCannotPassATransactionWhosePartsLandedFarApart() {
        retain("changes { seconds: 32 }");
        stallCuts();
        scene.pass(16);
        scene.setFaults("");

        assertThatThrownBy(() -> write(30, () -> {
                    cursor = "";
                    for (int page = 0; page < 5; page++) {
                        readOn(100);
                    }
                }))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("retention");
    }

    @Test
    void knownIssueChangesArePrunedWhileNoCutCanBeTaken() {
        retain("changes { seconds: 32 }");
        cursor = scene.call("cut { follow: true }").getCut().getCursor();
        stallCuts();
        write(20, () -> readOn(100));
        write(40, () -> {});
        scene.setFaults("");
        scene.pass(10);

        assertThatThrownBy(() -> readOn(100)).isInstanceOf(AssertionError.class).hasMessageContaining("retention");
    }

    private void retain(String retention) {
        var _ = scene.cluster.host(0).nodeService().retain(Scene.parse(retention, Retention.class));
        scene.pass(5);
    }

    private void stallCuts() {
        scene.setFaults("stalls { collection: 'b' step: COMMIT }");
        var _ = scene.startSubmit(part("a", put("k", 1, "")) + part("b", put("k", 1, "")));
    }

    private void write(int seconds, Runnable eachSecond) {
        for (int second = 0; second < seconds; second++) {
            scene.commit(part("a", put("other", second, "")));
            scene.pass(1);
            eachSecond.run();
        }
    }

    /// Gives the number of transactions on the next page.
    private long readOn(int limit) {
        Answer page = page(cursor, limit);
        assertThat(page.getFailure().getMessage()).isEmpty();
        cursor = page.getClusterChanges().getCursor();
        return page.getClusterChanges().getEventsList().stream()
                .filter(event -> event.hasTransaction())
                .count();
    }

    private Answer page(String from, int limit) {
        return scene.call("cluster_changes { limit: %d cursor: '%s' }".formatted(limit, from));
    }
}
