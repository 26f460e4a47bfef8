package io.landfall.server.calls;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.server.CallRunner;
import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.budget.Requester;
import io.landfall.server.budget.Reservation;
import io.landfall.transact.Cluster;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/// Runs the steps of one call that stands for several, and holds the charge for what it keeps between them. Close it
/// when the call is answered.
public final class StepRunner implements Cluster, AutoCloseable {
    private final CallRunner inner;
    private final Requester requester;
    private final Reservation kept;
    private final UnaryOperator<ClientCall> marks;

    /// @param inner runs calls with the client's rights, answers each once, and never throws
    /// @param marks is applied to each step
    public StepRunner(CallRunner inner, MemoryBudget budget, Requester requester, UnaryOperator<ClientCall> marks) {
        this.inner = inner;
        this.requester = requester;
        this.marks = marks;
        kept = Reservation.forCall(budget, requester.client());
    }

    @Override
    public void call(Call step, Consumer<Answer> answered) {
        inner.run(List.of(marks.apply(ClientCall.of(step))), answer -> answered.accept(answer.message()));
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
    public void close() {
        kept.close();
    }
}
