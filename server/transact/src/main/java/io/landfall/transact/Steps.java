package io.landfall.transact;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Failure;
import io.landfall.api.Finish;
import io.landfall.api.Outcome;
import io.landfall.api.ReadResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The calls that one request makes, and its one answer. Steps follow one another, though on any thread.
///
/// Nothing is tried twice here. Silence or overload ends the request, and its client sends it again, perhaps to
/// a node that is better placed.
final class Steps {
    /// A turn runs out by itself, so its release is not worth a long wait.
    private static final long RELEASE_MILLIS = 250;

    private final Cluster cluster;
    private final Clocks clocks;
    private final long startNanos;
    private final long deadlineMillis;
    private final Consumer<Answer> client;

    /// The releases that are under way, and the answer. It waits for them, so that they stay within what the
    /// request is charged, and so that none ends a turn of the next run.
    private final AtomicInteger open = new AtomicInteger(1);

    private volatile Answer.Builder answer = Answer.newBuilder();

    /// What follows those releases, if the answer does not.
    private volatile @Nullable Runnable afterReleases;

    Steps(Cluster cluster, Clocks clocks, long startNanos, long deadlineMillis, Consumer<Answer> client) {
        this.cluster = cluster;
        this.clocks = clocks;
        this.startNanos = startNanos;
        this.deadlineMillis = deadlineMillis;
        this.client = client;
    }

    /// Goes on only with an answer that asking again would not change, or with a pending outcome.
    void ask(Call.Builder call, Consumer<Answer> next) {
        askWithin(deadlineMillis, call, found -> {
            if (isPassing(found.getFailure())) {
                passOn(found);
            } else {
                next.accept(found);
            }
        });
    }

    /// Goes on with any answer.
    ///
    /// @param millis counted from the request's arrival
    void askWithin(long millis, Call.Builder call, Consumer<Answer> next) {
        long left = Math.min(millis, deadlineMillis) - spentMillis();
        if (left <= 0) {
            Failure late = failure(Status.Code.UNAVAILABLE, "there was no time to finish; send the same request again");
            next.accept(Answer.newBuilder().setFailure(late).build());
        } else {
            cluster.call(call.setDeadlineMillis((int) left).build(), next);
        }
    }

    void release(Call.Builder call) {
        open.incrementAndGet();
        askWithin(spentMillis() + RELEASE_MILLIS, call, _ -> close());
    }

    /// Goes on once every release so far has been answered, so that none ends a turn that is taken later.
    void afterReleases(Runnable next) {
        afterReleases = next;
        close();
    }

    /// Makes the reads side by side, and goes on with their responses, in the same order. One is null if its read
    /// has failed, or if it came when there was no room for it.
    ///
    /// @param mostBytes for all the responses together
    void readAll(List<Call.Builder> reads, long mostBytes, Consumer<@Nullable ReadResponse[]> next) {
        @Nullable ReadResponse[] kept = new ReadResponse[reads.size()];
        AtomicLong leftBytes = new AtomicLong(mostBytes);
        int longest = reads.stream()
                .mapToInt(read -> read.getRead().getSerializedSize())
                .max()
                .orElse(0);
        List<Integer> places = IntStream.range(0, kept.length).boxed().toList();
        var _ = SideBySide.forEach(cluster, places, Integer.MAX_VALUE, longest, place -> {
                    CompletableFuture<Void> ended = new CompletableFuture<>();
                    askWithin(deadlineMillis, reads.get(place), found -> {
                        int bytes = found.getRead().getSerializedSize();
                        if (found.hasRead() && leftBytes.addAndGet(-bytes) >= 0 && cluster.tryToKeep(2L * bytes)) {
                            kept[place] = found.getRead();
                        }
                        ended.complete(null);
                    });
                    return ended;
                })
                .whenComplete((_, _) -> next.accept(kept));
    }

    /// See [Cluster#keepsOnly].
    void keepsOnly(Finish rest, int submitBytes) {
        cluster.keepsOnly(rest, submitBytes);
    }

    /// See [Cluster#waits].
    void waits() {
        cluster.waits();
    }

    long spentMillis() {
        return NANOSECONDS.toMillis(spentNanos());
    }

    long spentNanos() {
        return clocks.nanoTime() - startNanos;
    }

    long leftNanos() {
        return Math.max(0, MILLISECONDS.toNanos(deadlineMillis) - spentNanos());
    }

    /// Keeps what the submit's answer says of the node, which its client steers by.
    void keepAdviceOf(Answer submitted) {
        answer = submitted.toBuilder().clearResponse().clearOtherAttempt();
    }

    void answer(Consumer<Answer.Builder> response) {
        response.accept(answer);
        close();
    }

    void answer(Outcome outcome) {
        answer(to -> to.setOutcome(outcome));
    }

    void passOn(Answer passing) {
        answer(to -> to.setFailure(passing.getFailure()));
    }

    private void close() {
        if (open.decrementAndGet() > 0) {
            return;
        }
        if (afterReleases instanceof Runnable next) {
            afterReleases = null;
            open.set(1);
            next.run();
        } else {
            client.accept(answer.build());
        }
    }

    /// Whether it says only that the same request should be sent again.
    static boolean isPassing(Failure failure) {
        return switch (codeOf(failure)) {
            case UNAVAILABLE, DEADLINE_EXCEEDED, CANCELLED, ABORTED, INTERNAL, UNKNOWN, UNAUTHENTICATED -> true;
            case RESOURCE_EXHAUSTED -> !failure.hasSaturatedKey();
            default -> false;
        };
    }

    static Status.Code codeOf(Failure failure) {
        return Status.fromCodeValue(failure.getCode()).getCode();
    }

    static Failure failure(Status.Code code, String message) {
        return Failure.newBuilder().setCode(code.value()).setMessage(message).build();
    }
}
