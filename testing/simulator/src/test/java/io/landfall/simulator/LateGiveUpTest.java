package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Fate;
import io.landfall.api.Finish.Ending;
import io.landfall.api.Reason;
import io.landfall.server.CallRunner;
import io.landfall.server.NodeService;
import io.landfall.server.budget.Requester;
import io.landfall.server.calls.ClientCall;
import io.landfall.transact.Room;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// One copy of a give-up has confirmed its reads, and its node stalls before it declines. The caller goes by another.
class LateGiveUpTest {
    private static final String ABSENT = "reads { collection: 'invoices' checks { key: 'stock' } }";

    @AutoClose
    private final BackupScene scene = new BackupScene(1);

    private final List<Runnable> stalled = new ArrayList<>();

    @BeforeEach
    void create() {
        scene.access.create("invoices");
    }

    @ParameterizedTest
    @EnumSource(names = {"THREW", "FAILED", "OUT_OF_TIME"})
    void itDeclinesNothingOnceTheCallHasEnded(Ending last) {
        ByteString state = splitTheCopies();
        Answer told = answerTo(finish(last, state, ""));
        assertThat(told.getRethrow() || told.getOutcome().getRetryable()).isTrue();

        stalled.getFirst().run();
        scene.pass(1);

        assertThat(scene.lookUp("b").getFate().getState()).isEqualTo(Fate.State.LOST);
        scene.commit("b~2", "invoices");
    }

    @ParameterizedTest
    @EnumSource(names = {"THREW", "FAILED", "OUT_OF_TIME", "GAVE_UP"})
    void ifItComesFirstTheCallerIsTold(Ending last) {
        ByteString state = splitTheCopies();
        stalled.getFirst().run();
        scene.pass(1);

        assertThat(answerTo(finish(last, state, "")).getOutcome().getReason()).isEqualTo(Reason.DECLINED);
    }

    @Test
    void aNewCallGivesUpPastTheLossesOfEarlierOnes() {
        scene.call("resolve { id: 'b~7' }");

        Answer first = answerTo(finish(Ending.GAVE_UP, ByteString.EMPTY, ABSENT));
        assertThat(first.getAgain().getAttempt()).isEqualTo(8);
        Answer second = answerTo(finish(Ending.GAVE_UP, first.getAgain().getState(), ABSENT));

        assertThat(second.getOutcome().getReason()).isEqualTo(Reason.DECLINED);
    }

    @Test
    void aCallThatOnlyThrowsWritesNothing() {
        assertThat(answerTo(finish(Ending.THREW, ByteString.EMPTY, ABSENT)).getRethrow())
                .isTrue();

        assertThat(scene.call("lookup { id: 'b' }").hasFailure()).isTrue();
    }

    private ByteString splitTheCopies() {
        Call gaveUp = finish(Ending.GAVE_UP, ByteString.EMPTY, ABSENT);
        NodeService node = scene.cluster.host(1).nodeService();
        CallRunner front = node.runnerFor(Requester.NODE);
        CallRunner stalling = (steps, answers) -> {
            if (steps.getFirst().message().hasDecline()) {
                stalled.add(() -> front.run(steps, answers));
            } else {
                front.run(steps, answers);
            }
        };
        node.withTransact(stalling, Room.NONE).run(List.of(ClientCall.of(gaveUp)), _ -> {});
        assertThat(scene.world.runUntil(() -> !stalled.isEmpty(), Simulation.PATIENCE))
                .isTrue();
        scene.call("submit { id: 'restock' %s }"
                .formatted(Scene.part("invoices", "actions { put { key: 'stock' int: 5 } }")));
        Answer resent = answerTo(gaveUp);
        assertThat(resent.hasAgain()).isTrue();
        return resent.getAgain().getState();
    }

    private static Call finish(Ending ending, ByteString state, String reads) {
        Call.Builder call = Scene.parse(
                "deadline_millis: 10000 transact { run { name: 'b' } call_id: 7 %s }".formatted(reads), Call.class)
                .toBuilder();
        call.getTransactBuilder().setEnding(ending).getRunBuilder().setState(state);
        return call.build();
    }

    private Answer answerTo(Call finish) {
        NodeService node = scene.cluster.host(0).nodeService();
        List<Answer> answers = new ArrayList<>();
        node.withTransact(node.runnerFor(Requester.NODE), node.roomFor(Requester.NODE, _ -> true))
                .run(List.of(ClientCall.of(finish)), answer -> answers.add(answer.message()));
        assertThat(scene.world.runUntil(() -> !answers.isEmpty(), Simulation.PATIENCE))
                .isTrue();
        return answers.getFirst();
    }
}
