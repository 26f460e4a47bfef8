package io.landfall.server.calls;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Finish;
import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.budget.Requester;
import io.landfall.server.budget.Reservation;
import io.landfall.transact.Cluster;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/// Runs the steps of one call that stands for several, and holds the charge for what it keeps between them. Close it
/// when the call is answered.
public final class StepRunner implements Cluster, AutoCloseable {
    private final BiConsumer<List<ClientCall>, Consumer<ClientAnswer>> inner;
    private final Requester requester;
    private final Reservation kept;
    private final boolean isFinish;
    private final Holding holding;
    private final String traceHeader;

    /// @param inner runs calls with the client's rights, answers each once, and never throws
    /// @param call nothing of its request is kept
    public StepRunner(
            BiConsumer<List<ClientCall>, Consumer<ClientAnswer>> inner,
            MemoryBudget budget,
            Requester requester,
            ClientCall call) {
        this.inner = inner;
        this.requester = requester;
        isFinish = call.kind() == Call.RequestCase.TRANSACT;
        holding = call.holding();
        traceHeader = call.traceHeader();
        kept = Reservation.forCall(budget, requester.client());
    }

    @Override
    public void call(Call step, Consumer<Answer> answered) {
        ClientCall call = ClientCall.of(step);
        inner.accept(
                List.of(isFinish ? call.asStepOf(traceHeader) : call), answer -> answered.accept(answer.message()));
    }

    @Override
    public boolean tryToKeep(long bytes) {
        return kept.tryGrow(bytes);
    }

    @Override
    public boolean isAwaited() {
        return !requester.isGone();
    }

    @Override
    public void keepsOnly(Finish rest, int submitBytes) {
        holding.keepsOnly(rest, submitBytes);
    }

    @Override
    public void waits() {
        holding.waits();
    }

    @Override
    public void close() {
        kept.close();
    }
}
