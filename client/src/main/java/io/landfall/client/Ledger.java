package io.landfall.client;

import com.google.protobuf.Duration;
import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.OutcomeRequest;
import io.landfall.api.Reason;
import io.landfall.api.Transaction;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * The calls that answer with an outcome. Here silence becomes {@link Outcome.Pending}, and never a loss.
 *
 * @param forName whether a loss gives way to another attempt of its name that has gone on since
 */
record Ledger(Cluster cluster, boolean forName) {
    private static final Duration RESOLVE_WAIT = duration(1_000_000_000);

    Ledger(Cluster cluster) {
        this(cluster, false);
    }

    /** Asks again by submitting again, because a pending transaction may not have reached the ledger at all. */
    CompletableFuture<Outcome> submit(Transaction transaction, long deadline) {
        return untilFinal(transaction.getId(), Call.newBuilder().setSubmit(transaction), deadline);
    }

    CompletableFuture<Outcome> resolve(String id, long deadline) {
        var request = OutcomeRequest.newBuilder().setId(id).setWait(RESOLVE_WAIT);
        return untilFinal(id, Call.newBuilder().setResolve(request), deadline);
    }

    CompletableFuture<Optional<Outcome>> lookup(String id, long deadline) {
        var request = OutcomeRequest.newBuilder().setId(id);
        return cluster.call(Call.newBuilder().setLookup(request), deadline, false)
                .handle((answer, error) -> {
                    if (error == null) {
                        return Optional.of(outcome(answer));
                    }
                    if (error instanceof LandfallException e && e.code() == Status.Code.NOT_FOUND) {
                        return Optional.empty();
                    }
                    throw new CompletionException(error);
                });
    }

    private CompletableFuture<Outcome> untilFinal(String id, Call.Builder call, long deadline) {
        return cluster.call(call, deadline, true).handle((answer, error) -> {
            if (error == null) {
                return outcome(answer);
            }
            if (error instanceof LandfallException e && e.isUnanswered()) {
                return new Outcome.Pending(id, List.of(), e.getMessage() + " It may yet land: resolve the ID.");
            }
            throw new CompletionException(error);
        });
    }

    private Outcome outcome(Answer answer) {
        String other = answer.getOtherAttempt();
        return forName && !other.isEmpty()
                ? new Outcome.Lost(answer.getOutcome().getId(), List.of(), Reason.OTHER_ATTEMPT, false, other, "")
                : Outcome.of(answer.getOutcome());
    }

    static Duration duration(long nanos) {
        return Duration.newBuilder()
                .setSeconds(nanos / 1_000_000_000)
                .setNanos((int) (nanos % 1_000_000_000))
                .build();
    }
}
