package io.landfall.server.consumers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.core.directory.Catalog;
import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.budget.Requester;
import io.landfall.server.calls.ClientAnswer;
import io.landfall.server.calls.ClientCall;
import io.landfall.server.calls.StepRunner;
import io.landfall.server.calls.UnknownFields;
import io.landfall.server.common.RequestLimits;
import io.landfall.transact.Clocks;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/// Turns one client's calls about consumers into ordinary ones, and passes all others on. It stands between the client
/// and its permissions.
public final class ConsumerCalls {
    private final BiConsumer<List<ClientCall>, Consumer<ClientAnswer>> inner;
    private final MemoryBudget budget;
    private final Requester requester;
    private final Clocks clocks;
    private final Supplier<Catalog> catalog;

    /// @param inner runs calls with the client's rights, answers each once, and never throws
    public ConsumerCalls(
            BiConsumer<List<ClientCall>, Consumer<ClientAnswer>> inner,
            MemoryBudget budget,
            Requester requester,
            Clocks clocks,
            Supplier<Catalog> catalog) {
        this.inner = inner;
        this.budget = budget;
        this.requester = requester;
        this.clocks = clocks;
        this.catalog = catalog;
    }

    /// Whether a list of consumers could have any.
    public static boolean anyIn(Catalog catalog) {
        return catalog.collections().stream().anyMatch(group -> Place.holdsPlaces(group.name()));
    }

    public void run(List<ClientCall> calls, Consumer<ClientAnswer> answers) {
        for (int i = 0; i < calls.size(); i++) {
            if (isOwn(calls.get(i))) {
                calls.stream().filter(ConsumerCalls::isOwn).forEach(call -> start(call, answers));
                inner.accept(calls.stream().filter(call -> !isOwn(call)).toList(), answers);
                return;
            }
        }
        inner.accept(calls, answers);
    }

    private static boolean isOwn(ClientCall call) {
        return call.kind() == Call.RequestCase.CONSUME
                || call.kind() == Call.RequestCase.LIST_CONSUMERS
                || call.kind() == Call.RequestCase.MOVE_CONSUMER;
    }

    private void start(ClientCall call, Consumer<ClientAnswer> answers) {
        StepRunner runner = new StepRunner(inner, budget, requester, call);
        var _ = completedFuture(call.message())
                .thenCompose(message -> serve(message, runner))
                .exceptionally(thrown -> Answer.newBuilder().setFailure(Steps.failureOf(thrown)))
                .thenAccept(answer -> {
                    runner.close();
                    answers.accept(
                            new ClientAnswer.Built(answer.setTag(call.tag()).build()));
                });
    }

    private CompletableFuture<Answer.Builder> serve(Call call, StepRunner runner) {
        UnknownFields.refuseAnywhereIn(call);
        Steps steps = new Steps(runner, clocks, RequestLimits.deadlineMillis(call.getDeadlineMillis()));
        Answer.Builder answer = Answer.newBuilder();
        if (call.hasConsume()) {
            return new NextBatch(steps, call.getConsume()).run().thenApply(answer::setConsume);
        }
        Lags lags = new Lags(steps, catalog.get());
        boolean isScrape = requester.equals(Requester.NODE);
        return call.hasMoveConsumer()
                ? new Move(steps, catalog, call.getMoveConsumer())
                        .run()
                        .thenCompose(lags::of)
                        .thenApply(answer::setConsumer)
                : new ConsumerList(steps, lags, isScrape).run().thenApply(answer::setConsumers);
    }
}
