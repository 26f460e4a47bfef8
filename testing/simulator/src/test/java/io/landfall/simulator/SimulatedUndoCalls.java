package io.landfall.simulator;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.ChangesRequest;
import io.landfall.api.ChangesResponse;
import io.landfall.api.ListCollectionsRequest;
import io.landfall.api.Outcome;
import io.landfall.api.OutcomeRequest;
import io.landfall.api.ReadRequest;
import io.landfall.api.ReadResponse;
import io.landfall.api.Transaction;
import io.landfall.simulator.world.World;
import io.landfall.undo.ClusterCalls;
import io.landfall.undo.Refusal;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/// Carries an undo's calls to a simulated cluster.
final class SimulatedUndoCalls implements ClusterCalls {
    private final World world;
    private final SimulatedAccess access;

    /// Sees each call before it is sent.
    Consumer<Call.Builder> beforeCall = _ -> {};

    SimulatedUndoCalls(World world, SimulatedAccess access) {
        this.world = world;
        this.access = access;
    }

    @Override
    public Optional<Outcome> lookUp(String id) {
        Answer answer =
                send(Call.newBuilder().setLookup(OutcomeRequest.newBuilder().setId(id)));
        if (answer.getFailure().hasFate()) {
            return Optional.of(
                    Outcome.newBuilder().setFate(answer.getFailure().getFate()).build());
        }
        return codeOf(answer) == Status.Code.NOT_FOUND
                ? Optional.empty()
                : Optional.of(granted(answer).getOutcome());
    }

    @Override
    public ReadResponse read(ReadRequest request) {
        return granted(send(Call.newBuilder().setRead(request))).getRead();
    }

    @Override
    public ChangesResponse changes(ChangesRequest request) {
        return granted(send(Call.newBuilder().setChanges(request))).getChanges();
    }

    @Override
    public String clusterId() {
        return granted(send(Call.newBuilder().setListCollections(ListCollectionsRequest.getDefaultInstance())))
                .getCollections()
                .getCluster();
    }

    /// Its resends share a call's number, as a client's do.
    @Override
    public Outcome submit(Transaction transaction) {
        int call = world.random().nextInt(1, Integer.MAX_VALUE);
        return granted(send(Call.newBuilder().setSubmit(transaction.toBuilder().setCallId(call))))
                .getOutcome();
    }

    @Override
    public void sleep(Duration time) {
        world.runFor(time);
    }

    @Override
    public long nanoTime() {
        return world.nowNanos();
    }

    private Answer send(Call.Builder call) {
        beforeCall.accept(call);
        Answer answer = access.call(call);
        while (codeOf(answer) == Status.Code.RESOURCE_EXHAUSTED) {
            sleep(Duration.ofMillis(50));
            answer = access.call(call);
        }
        return answer;
    }

    private static Answer granted(Answer answer) {
        if (Refusal.CODES.contains(codeOf(answer))) {
            throw new Refusal(
                    codeOf(answer),
                    answer.getFailure().getMessage(),
                    answer.getFailure().getPrunedThrough());
        } else if (answer.hasFailure()) {
            throw new AssertionError(answer);
        }
        return answer;
    }

    private static Status.Code codeOf(Answer answer) {
        return Status.fromCodeValue(answer.getFailure().getCode()).getCode();
    }
}
