package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.FinalizeUpgradeRequest;
import io.landfall.api.Outcome;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.server.NodeService;
import io.landfall.server.budget.Requester;
import io.landfall.server.calls.ClientCall;
import io.landfall.transact.Room;
import io.landfall.transact.Room.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// One node knows of a line for a key that a run adds to, and another does not. Each gets a copy of its finish.
/// If the function ran again while the other copy lands, its caller would be told that the wrong run had committed.
class CopiesOfAFinishTest {
    private static final String TAKES_A_NUMBER = """
            transaction { parts { collection: 'invoices' checks { key: 'number' }
              actions { put { key: 'number' int: 1 } } actions { add { key: 'total' delta: 5 } } } }""";

    @AutoClose
    private final Scene scene = new Scene(Plans.idle(3, List.of("invoices")));

    static List<Verdict> verdicts() {
        return List.of(
                new Verdict.Pass(1, Set.of()),
                new Verdict.NotYet(Integer.MAX_VALUE * 4L),
                Verdict.Away.LOOK_AGAIN,
                Verdict.Away.GO_WITHOUT);
    }

    @ParameterizedTest
    @MethodSource("verdicts")
    void aRunThatHasLandedIsNotRunAgain(Verdict verdict) {
        assertCommitted(answerTo("", Room.NONE));

        assertCommitted(answerTo("", new Crowded(verdict)));
    }

    @ParameterizedTest
    @MethodSource("verdicts")
    void norIsOneThatMayYetLand(Verdict verdict) {
        assertCommitted(answerTo("", new Crowded(verdict)));

        assertCommitted(answerTo("", Room.NONE));
    }

    @Test
    void oneThatWasRefusedInTheRoomCannotLandLater() {
        assertThat(answerTo("", saturated()).getFailure().getEndsCall()).isTrue();

        assertThat(answerTo("", Room.NONE).getOutcome().getOutcome()).isNotEqualTo(Outcome.Kind.COMMITTED);
        assertThat(scene.keys("invoices")).isEmpty();
    }

    @Test
    void oneThatHasLandedIsNotRefused() {
        assertCommitted(answerTo("", Room.NONE));

        assertCommitted(answerTo("", saturated()));
    }

    /// A build without the room marks each read that had to wait, and submits such a run.
    @Test
    void beforeTheRoomsVersionAContendedRunIsSubmitted() {
        assertCommitted(answerTo("contended: true", Room.NONE));
    }

    /// Once the last node has pinned the room's version, any node may hear that it is in force, and mark a read. One
    /// that has yet to hear must then not submit the run that the others repeat.
    @Test
    void aContendedRunIsNotSubmittedByANodeThatHasOnlyPinnedTheRoomsVersion() {
        int before = ClusterVersion.WAITING_ROOM - 1;
        try (Scene upgrade = new Scene(cluster -> cluster.formAt(before), "invoices")) {
            NodeService node = upgrade.cluster.host(0).nodeService();
            var finalized = node.finalizeUpgrade(FinalizeUpgradeRequest.getDefaultInstance());
            BooleanSupplier allHavePinned = () -> upgrade.cluster.members().stream()
                    .allMatch(host -> host.node().orElseThrow().pinnedVersion() > before);
            assertThat(upgrade.world.runUntil(allHavePinned, Simulation.PATIENCE))
                    .isTrue();
            Host unaware = upgrade.cluster.host(4);
            assertThat(unaware.status().getClusterVersion()).isEqualTo(before);

            List<Answer> answers = new ArrayList<>();
            unaware.nodeService().call(List.of(finish("contended: true")), answers::add);
            assertThat(upgrade.world.runUntil(finalized::isDone, Simulation.PATIENCE))
                    .isTrue();
            node.call(List.of(finish("contended: true")), answers::add);
            assertThat(upgrade.world.runUntil(() -> answers.size() == 2, Simulation.PATIENCE))
                    .isTrue();

            assertThat(answers).allMatch(Answer::hasAgain);
            assertThat(upgrade.keys("invoices")).isEmpty();
        }
    }

    @Test
    void aContendedRunThatLandedBeforeTheRoomsVersionIsNotRunAgainAfterIt() {
        try (Scene upgrade = new Scene(cluster -> cluster.formAt(ClusterVersion.WAITING_ROOM - 1), "invoices")) {
            Call copy = finish("contended: true");
            assertThat(upgrade.call(copy.toString()).getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
            var finalized =
                    upgrade.cluster.host(0).nodeService().finalizeUpgrade(FinalizeUpgradeRequest.getDefaultInstance());
            assertThat(upgrade.world.runUntil(finalized::isDone, Simulation.PATIENCE))
                    .isTrue();

            upgrade.pass(5);
            upgrade.callThrough(0);
            Answer answer = upgrade.call(copy.toString());

            assertThat(answer.getOutcome().getOutcome()).as("%s", answer).isEqualTo(Outcome.Kind.COMMITTED);
            assertThat(answer.getOutcome().getReplay()).isFalse();

            upgrade.pass(301);
            Call later = copy.toBuilder()
                    .mergeFrom(Scene.parse("transact { run { name: 'later' } }", Call.class))
                    .build();
            assertThat(upgrade.call(later.toString()).getAgain().getAttempt()).isEqualTo(1);
        }
    }

    private void assertCommitted(Answer answer) {
        assertThat(answer.getOutcome().getOutcome()).as("%s", answer).isEqualTo(Outcome.Kind.COMMITTED);
        assertThat(answer.getOutcome().getReplay()).isFalse();
        assertThat(scene.keys("invoices")).containsExactly("number=1", "total=5");
    }

    private static Room saturated() {
        return new Crowded(new Verdict.Saturated(new Room.Want("invoices", "total", Room.Use.ADD), 3_000));
    }

    private static Call finish(String more) {
        return Scene.parse(
                "deadline_millis: 10000 transact { run { name: 'b' } call_id: 7 %s %s }"
                        .formatted(TAKES_A_NUMBER, more),
                Call.class);
    }

    private Answer answerTo(String more, Room room) {
        NodeService node = scene.cluster.host(0).nodeService();
        List<Answer> answers = new ArrayList<>();
        node.withTransact(node.runnerFor(Requester.NODE), room)
                .run(List.of(ClientCall.of(finish(more))), answer -> answers.add(answer.message()));
        assertThat(scene.world.runUntil(() -> !answers.isEmpty(), Simulation.PATIENCE))
                .isTrue();
        return answers.getFirst();
    }

    private record Crowded(Verdict verdict) implements Room {
        @Override
        public boolean exists() {
            return true;
        }

        @Override
        public boolean hasLines() {
            return true;
        }

        @Override
        public boolean hasLineIn(String collection) {
            return true;
        }

        @Override
        public boolean hasLineFor(String collection, String key) {
            return key.equals("total");
        }

        @Override
        public void enter(Visit visit, Consumer<Verdict> answered) {
            answered.accept(verdict);
        }

        @Override
        public void tell(long caller, int visit, Progress progress) {}
    }
}
