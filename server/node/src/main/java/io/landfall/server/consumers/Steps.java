package io.landfall.server.consumers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Timestamps;
import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Failure;
import io.landfall.server.common.ApiException;
import io.landfall.server.common.RequestLimits;
import io.landfall.transact.Clocks;
import io.landfall.transact.Cluster;
import io.landfall.transact.SideBySide;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/// The ordinary calls that one request makes, within its deadline. Nothing is tried twice: its client sends it again.
final class Steps {
    /// Ends the request with this failure.
    static final class Refused extends RuntimeException {
        final transient Failure failure;

        Refused(Failure failure) {
            super(failure.getMessage(), null, false, false);
            this.failure = failure;
        }
    }

    private final Cluster cluster;
    private final Clocks clocks;
    private final long deadlineNanos;

    Steps(Cluster cluster, Clocks clocks, long millis) {
        this.cluster = cluster;
        this.clocks = clocks;
        deadlineNanos = clocks.nanoTime() + MILLISECONDS.toNanos(millis);
    }

    /// For steps whose silence must leave time for others.
    Steps withHalfTheTime() {
        return new Steps(cluster, clocks, leftMillis() / 2);
    }

    /// See [SideBySide#forEach]. The steps send a name, a cursor and a key at most.
    <T> CompletableFuture<Void> forEach(List<T> items, int mostAtOnce, Function<T, CompletableFuture<?>> step) {
        return SideBySide.forEach(cluster, items, mostAtOnce, RequestLimits.KEY_BYTES, step);
    }

    /// See [Cluster#tryToKeep].
    boolean tryToKeep(long heapBytes) {
        return cluster.tryToKeep(heapBytes);
    }

    long nowMicros() {
        return clocks.nowMicros();
    }

    Timestamp now() {
        return Timestamps.fromMillis(nowMicros() / 1_000);
    }

    /// Completes with any answer.
    CompletableFuture<Answer> tryTo(Call.Builder call) {
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        long left = leftMillis();
        if (left <= 0) {
            answer.complete(Answer.newBuilder()
                    .setFailure(ApiException.noMajority().toFailure())
                    .build());
        } else {
            cluster.call(call.setDeadlineMillis((int) left).build(), answer::complete);
        }
        return answer;
    }

    /// A failure ends the request.
    CompletableFuture<Answer> ask(Call.Builder call) {
        return tryTo(call).thenApply(Steps::unlessFailed);
    }

    static Answer unlessFailed(Answer answer) {
        if (answer.hasFailure()) {
            throw new Refused(answer.getFailure());
        }
        return answer;
    }

    static boolean failedWith(Status.Code code, Answer answer) {
        return answer.getFailure().getCode() == code.value();
    }

    static Failure failureOf(Throwable thrown) {
        return switch (thrown) {
            case CompletionException wrapper when wrapper.getCause() instanceof Throwable cause -> failureOf(cause);
            case Refused refused -> refused.failure;
            case ApiException refusal -> refusal.toFailure();
            case SideBySide.NoRoom full ->
                new ApiException(Status.Code.RESOURCE_EXHAUSTED, String.valueOf(full.getMessage())).toFailure();
            default -> new ApiException(Status.Code.INTERNAL, thrown.toString()).toFailure();
        };
    }

    long leftMillis() {
        return NANOSECONDS.toMillis(deadlineNanos - clocks.nanoTime());
    }
}
