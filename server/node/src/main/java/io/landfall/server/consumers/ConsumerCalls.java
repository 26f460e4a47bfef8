package io.landfall.server.consumers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.core.directory.Catalog;
import io.landfall.server.calls.ClientAnswer;
import io.landfall.server.calls.ClientCall;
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
    private final Clocks clocks;
    private final Supplier<Catalog> catalog;

    /// @param inner runs calls with the client's rights, answers each once, and never throws
    public ConsumerCalls(
            BiConsumer<List<ClientCall>, Consumer<ClientAnswer>> inner, Clocks clocks, Supplier<Catalog> catalog) {
        this.inner = inner;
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
        var _ = completedFuture(call.message())
                .thenCompose(this::serve)
                .exceptionally(thrown -> Answer.newBuilder().setFailure(Steps.failureOf(thrown)))
                .thenAccept(answer -> answers.accept(
                        new ClientAnswer.Built(answer.setTag(call.tag()).build())));
    }

    private CompletableFuture<Answer.Builder> serve(Call call) {
        UnknownFields.refuseAnywhereIn(call);
        Steps steps = new Steps(
                (step, answered) ->
                        inner.accept(List.of(ClientCall.of(step)), answer -> answered.accept(answer.message())),
                clocks,
                RequestLimits.deadlineMillis(call.getDeadlineMillis()));
        Answer.Builder answer = Answer.newBuilder();
        if (call.hasConsume()) {
            return new NextBatch(steps, call.getConsume()).run().thenApply(answer::setConsume);
        }
        Lags lags = new Lags(steps, catalog.get());
        return call.hasMoveConsumer()
                ? new Move(steps, call.getMoveConsumer())
                        .run()
                        .thenCompose(lags::of)
                        .thenApply(answer::setConsumer)
                : lags.ofAll().thenApply(answer::setConsumers);
    }
}
