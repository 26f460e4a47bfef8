package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.util.Timestamps;
import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Consumer;
import io.landfall.api.ConsumerPlace;
import io.landfall.api.Finish;
import io.landfall.api.Part;
import io.landfall.api.Run;
import io.landfall.server.CallRunner;
import io.landfall.server.NodeService;
import io.landfall.server.budget.ClientIds;
import io.landfall.server.budget.Requester;
import io.landfall.server.calls.ClientAnswer;
import io.landfall.server.calls.ClientCall;
import io.landfall.server.calls.Holding;
import io.landfall.transact.Room;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// A request that is small, or that does nothing, must not make a node keep much. All times are simulated.
class SmallRequestsTest {
    private static final int INVALID = Status.Code.INVALID_ARGUMENT.value();

    @AutoClose
    private final Scene scene = new Scene("a", "b", "c", "landfall-consumers");

    private final Host host = scene.cluster.host(0);
    private final NodeService node = host.nodeService();
    private final Requester tenant = new Requester(ClientIds.of("tenant", 1));
    private final List<Call> steps = new ArrayList<>();

    @Test
    void theReadsForTheNextRunAreChargedForOrDroppedAsTheyArrive() {
        Finish.Builder finish = misread("n");
        for (String collection : List.of("a", "b", "c")) {
            scene.commit(part(collection, "actions { put { key: 'k' text: '" + "x".repeat(600_000) + "' } }"));
            finish.addReadsBuilder()
                    .setCollection(collection)
                    .addChecksBuilder()
                    .setKey("k");
        }
        Room passing = new Room() {
            @Override
            public boolean exists() {
                return true;
            }

            @Override
            public void enter(Visit visit, java.util.function.Consumer<Verdict> answered) {
                answered.accept(new Verdict.Pass(1, Set.of()));
            }

            @Override
            public void tell(long caller, int visit, Progress progress) {}
        };
        scene.pass(30);
        long idleBytes = node.budget().requestBytes();

        Predicate<Call> readOfC = step ->
                step.getRead().hasRun() && step.getRead().getCollection().equals("c");
        List<Answer> answers = start(runner(passing, readOfC), Call.newBuilder().setTransact(finish));
        scene.pass(2);

        assertThat(answers).isEmpty();
        assertThat(node.budget().requestBytes() - idleBytes).isBetween(600_000L, 1_500_000L);
    }

    @Test
    void aListIsChargedForItsPlacesAsksAboutAFewAtATimeAndStopsWhenItsCallerHasGone() {
        putPlaces(500, "a");
        scene.pass(30);
        long idleBytes = node.budget().requestBytes();

        var _ = start(runner(Room.NONE, Call::hasChanges), list());
        scene.pass(1);
        assertThat(steps.stream().filter(Call::hasChanges)).hasSizeBetween(1, 64);
        assertThat(node.budget().requestBytes() - idleBytes).isGreaterThan(500 * 500);

        steps.clear();
        List<Answer> answers = start(runner(Room.NONE, step -> leaveAt(step.hasChanges())), list());
        scene.pass(5);
        assertThat(answers).singleElement().matches(Answer::hasFailure);
        assertThat(steps.stream().filter(Call::hasChanges)).hasSizeBetween(1, 64);
    }

    @Test
    void aListOfConsumersBehindLargeValuesGivesThemNoProblems() {
        scene.commit(part("a", "actions { put { key: 'k' text: '" + "x".repeat(900_000) + "' } }"));
        putPlaces(150, "a");

        Answer answer = answerTo(list());

        assertThat(answer.getConsumers().getConsumersList())
                .hasSize(150)
                .allMatch(each -> each.getProblem().isEmpty() && each.getBehind() == 1);
    }

    @Test
    void aListWithoutRoomIsRefusedAndThatOfTheMetricsLeavesOutOnlyTheFigures() {
        putPlaces(3, "a");
        CallRunner full = (calls, answers) -> calls.forEach(call -> {
            if (call.kind() == Call.RequestCase.CHANGES) {
                Answer.Builder refusal = Answer.newBuilder();
                refusal.getFailureBuilder().setCode(Status.Code.RESOURCE_EXHAUSTED.value());
                answers.accept(new ClientAnswer.Built(refusal.build()));
            } else {
                node.run(tenant, List.of(call), answers);
            }
        });

        List<Answer> forTenant = start(node.withTransact(full, Room.NONE, tenant), list());
        List<Answer> forMetrics = start(node.withTransact(full, Room.NONE), list());
        scene.pass(2);

        assertThat(forTenant.getFirst().getFailure().getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED.value());
        assertThat(forMetrics.getFirst().getConsumers().getConsumersList())
                .hasSize(3)
                .noneMatch(Consumer::hasLag)
                .allMatch(each -> each.getProblem().isEmpty());
    }

    @Test
    void aRunsNameAndTheKeysThatItHasReadAreCheckedWhereTheyEnter() {
        Call.Builder read = Call.newBuilder();
        read.getReadBuilder()
                .setCollection("a")
                .addKeys("k")
                .getRunBuilder()
                .setName("n".repeat(257))
                .setTurns(Run.Turns.NEVER);
        Finish.Builder longKey = misread("n");
        longKey.addReadsBuilder().setCollection("a").addChecksBuilder().setKey("k".repeat(1_025));

        assertThat(List.of(
                        read,
                        Call.newBuilder().setTransact(misread("n".repeat(257))),
                        Call.newBuilder().setTransact(longKey)))
                .allMatch(call -> answerTo(call).getFailure().getCode() == INVALID);
    }

    @Test
    void aDraftedKeyThatIsTooLongGetsNoLineInTheRoom() {
        for (int i = 0; i < 6; i++) {
            Finish.Builder finish = Finish.newBuilder().setCallId(1).setContended(true);
            finish.getRunBuilder().setName("n" + i).setElapsedMicros(1_000_000).setPatienceMillis(i < 5 ? 9_000 : 0);
            Part.Builder part = finish.getTransactionBuilder().addPartsBuilder().setCollection("a");
            part.addChecksBuilder().setKey("k".repeat(100_000));
            part.addActionsBuilder().getDeleteBuilder().setKey("k".repeat(100_000));
            var _ = start(
                    runner(node.roomFor(tenant, _ -> true), _ -> false),
                    Call.newBuilder().setTransact(finish));
            scene.pass(0.2);
        }

        assertThat(node.budget().throttles().current()).isEmpty();
    }

    @Test
    void onlyADropOrAnErasureThatFindsItsCollectionIsRecorded() {
        List<String> recorded = new ArrayList<>();
        for (String name : List.of("never", "a", "a")) {
            Call.Builder erase = Call.newBuilder();
            erase.getEraseBuilder().setCollection(name).addPrefixes("p");
            Call.Builder drop = Call.newBuilder();
            drop.getDropCollectionBuilder().setName(name);
            for (Call.Builder each : List.of(erase, drop)) {
                ClientCall call = ClientCall.of(each.build());
                call.beforeRemoval(collection -> recorded.add(call.kind() + " " + collection));
                host.machine.process().after(0, () -> node.run(tenant, List.of(call), _ -> {}));
                scene.pass(20);
            }
        }

        assertThat(recorded).containsExactly("ERASE a", "DROP_COLLECTION a");
    }

    @Test
    void aSubmitGivesBackItsDecodedFormOnceItIsPlannedAndAReadWithATurnItsPlace() {
        List<String> given = new ArrayList<>();
        Holding holding = new Holding() {
            @Override
            public void keepsOnly(Message objects, int submitBytes) {
                given.add("all but " + (objects.getSerializedSize() + submitBytes));
            }

            @Override
            public boolean tryToKeepAll() {
                return true;
            }

            @Override
            public void waits() {
                given.add("place");
            }
        };
        Call.Builder submit = Call.newBuilder();
        submit.getSubmitBuilder().setId("t").addPartsBuilder().setCollection("a");
        Call.Builder plain = Call.newBuilder();
        plain.getReadBuilder().setCollection("a").addKeys("k");
        Call.Builder inLine = plain.clone();
        inLine.getReadBuilder().getTurnBuilder().setName("n");

        List<ClientCall> calls = Stream.of(submit, plain, inLine)
                .map(call -> ClientCall.of(call.build()).with(holding))
                .toList();
        host.machine.process().after(0, () -> node.run(tenant, calls, _ -> {}));
        scene.pass(1);

        assertThat(given).containsExactly("all but " + submit.getSubmit().getSerializedSize(), "place");
    }

    @Test
    void aCutThatNamesACollectionManyTimesHasItsRevisionsOnce() {
        Call.Builder cut = Call.newBuilder();
        cut.getCutBuilder().addAllCollections(List.of("a", "b", "a"));

        var found = answerTo(cut).getCut().getCollectionsList();

        assertThat(found).map(each -> each.getCollection()).containsExactly("a", "b", "a");
        assertThat(found.getLast()).isSameAs(found.getFirst());
    }

    private boolean leaveAt(boolean now) {
        if (now) {
            tenant.leave();
        }
        return false;
    }

    private void putPlaces(int count, String collection) {
        ByteString place = ConsumerPlace.newBuilder()
                .setCollection(collection)
                .setTime(Timestamps.EPOCH)
                .build()
                .toByteString();
        Call.Builder call = Call.newBuilder();
        Part.Builder part =
                call.getSubmitBuilder().setId("places").addPartsBuilder().setCollection("landfall-consumers");
        for (int i = 0; i < count; i++) {
            part.addActionsBuilder().getPutBuilder().setKey("place/c" + i).setBytes(place);
        }
        assertThat(answerTo(call).hasOutcome()).isTrue();
    }

    private static Finish.Builder misread(String name) {
        return Finish.newBuilder()
                .setRun(Run.newBuilder().setName(name))
                .setCallId(1)
                .setEnding(Finish.Ending.MISREAD);
    }

    private static Call.Builder list() {
        Call.Builder call = Call.newBuilder().setDeadlineMillis(200_000);
        call.getListConsumersBuilder();
        return call;
    }

    /// @param hangs says which steps are never answered
    private CallRunner runner(Room room, Predicate<Call> hangs) {
        CallRunner noting = (calls, answers) -> calls.forEach(call -> {
            steps.add(call.message());
            if (!hangs.test(steps.getLast())) {
                node.run(tenant, List.of(call), answers);
            }
        });
        return node.withTransact(noting, room, tenant);
    }

    private List<Answer> start(CallRunner runner, Call.Builder call) {
        List<Answer> answers = new ArrayList<>();
        host.machine.process().after(0, () -> runner.call(List.of(call.build()), answers::add));
        return answers;
    }

    private Answer answerTo(Call.Builder call) {
        List<Answer> answers = start(runner(Room.NONE, _ -> false), call);
        assertThat(scene.world.runUntil(() -> !answers.isEmpty(), Simulation.PATIENCE))
                .isTrue();
        return answers.getFirst();
    }
}
