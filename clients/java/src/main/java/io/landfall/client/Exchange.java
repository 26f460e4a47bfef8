package io.landfall.client;

import static java.util.Objects.requireNonNull;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One call, sent again and again until it has an answer or its deadline passes. Every call is safe to repeat, and
 * every copy is identical. One thread owns it at a time: the one whose link or timer holds it.
 */
final class Exchange {
    /** A node that cannot reach the call's leader keeps it this long, before another node is asked. */
    private static final long FIRST_TRY_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** The time allowed for a node's last-moment answer to arrive. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int MOST_DOUBLINGS = 6;

    /** One for each node that may fail, and one for a wrong guess. Without a limit, no copy might ever be waited for. */
    private static final int MOST_MOVES = 3;

    /** One frame of HTTP/2, which is the least that shows as progress. */
    private static final int SMALL_BYTES = 16 << 10;

    private static final String TOO_OLD =
            "A node is older than this client, and does not know this call. Upgrade the nodes first.";

    /** What ends a call, other than a refusal. */
    enum Until {
        /** An answer, or the deadline. */
        ANSWERED,
        /** An answer that is no pending outcome, or the deadline. */
        FINAL,
        /** As {@link #ANSWERED}, but a page of a stream that is still crossing at the deadline is waited for. */
        ARRIVED
    }

    final CompletableFuture<Answer> result = new CompletableFuture<>();

    /** When its latest copy was handed to a link. */
    long queuedNanos;

    private final Cluster cluster;
    private final Call call;
    private final EncodedParts parts;
    private byte @Nullable [] request;

    private final Until until;
    private long deadline;
    private @Nullable LongSupplier putOff;

    /** The deadline that answers to the bulk calls ahead of it have earned it. Their threads write this. */
    private volatile long earnedDeadline;

    private boolean expired;
    private long tryDeadline;
    private long tryNanos;
    private int tries;
    private int setbacks;
    private int silences;
    private int moves;
    private boolean mayHaveArrived;
    private String lastProblem = "no node answered";
    private @Nullable Answer lastPending;

    /** It explains more than a later try does, which may be too short to be told. */
    private @Nullable Failure lastLocked;

    Exchange(Cluster cluster, Call call, EncodedParts parts, long deadline, Until until) {
        this.parts = parts;
        this.cluster = cluster;
        this.call = call;
        this.deadline = deadline;
        this.until = until;
        this.tryDeadline = deadline;
        this.earnedDeadline = deadline;
    }

    Call call() {
        return call;
    }

    /** Those of a finish that its call lacks. */
    EncodedParts parts() {
        return parts;
    }

    /** That is asked for the deadline until the call is first sent, since it may wait at its link too. */
    void putOffDeadline(LongSupplier later) {
        putOff = later;
        deadline = later.getAsLong();
        tryDeadline = deadline;
    }

    /** A bulk call ahead of it was answered. It may be waiting behind that one in buffers, where no progress shows. */
    void putOffDeadlineTo(long later) {
        earnedDeadline = later;
    }

    private long nanosLeft(long now) {
        return Math.max(deadline - now, earnedDeadline - now);
    }

    boolean isBulk() {
        return putOff != null;
    }

    /** Whether it ended for lack of a final answer. */
    boolean hasExpired() {
        return expired;
    }

    /** Not before it is first sent, so that a long queue of bulk calls is not held twice. */
    void encode() {
        if (request == null) {
            request = parts.fields().isEmpty() ? call.toByteArray() : EncodedCalls.finish(call, parts);
        }
    }

    /** The encoded call, without a tag or a deadline. */
    byte[] request() {
        return requireNonNull(request);
    }

    /** Returns how many milliseconds the node has for the next copy. */
    int startTry(long now) {
        tryNanos = FIRST_TRY_NANOS * Math.max(Math.min(++tries, 3), patience());
        long allowed = Math.min(nanosLeft(now), tryNanos);
        tryDeadline = now + allowed;
        return (int) Math.max(1, allowed / 1_000_000);
    }

    /**
     * Its link is moving a slow message, so the present try's time starts again. A small transaction is only stuck behind
     * that, and is cheap to repeat, so it first tries elsewhere.
     */
    void onProgress(long now) {
        if (putOff != null) {
            // It may be waiting in the connection's buffers, behind uploads that are being answered.
            deadline = putOff.getAsLong();
        }
        restartTry(now);
    }

    /** It leaves the deadline alone, since a resent upload is behind later ones, whose answers earn it no time. */
    void restartTry(long now) {
        if (tries > 1 || !(call.hasSubmit() || call.hasTransact()) || request().length > SMALL_BYTES) {
            tryDeadline = now + (until == Until.ARRIVED ? tryNanos : Math.min(nanosLeft(now), tryNanos));
        }
    }

    /** A copy met only silence. It or its answer may just be large for the link, so the next gets twice as long. */
    void onSilence() {
        silences = Math.min(silences + 1, MOST_DOUBLINGS);
    }

    /** Says whether it is to leave a node that is unfit, without waiting for its try to end. */
    boolean startMove(boolean largeToo) {
        boolean mayMove = moves < MOST_MOVES && (largeToo || (!isBulk() && request().length <= SMALL_BYTES));
        moves += mayMove ? 1 : 0;
        return mayMove;
    }

    /** How many times the usual wait its present copy is given. */
    int patience() {
        return 1 << silences;
    }

    boolean isTryOverdue(long now) {
        return now - tryDeadline > GRACE_NANOS;
    }

    /** Whether it is small, and has waited long to be sent. Only once, since every link may be as slow. */
    boolean shouldTryElsewhere(long now) {
        return setbacks == 0 && !isBulk() && now - queuedNanos > FIRST_TRY_NANOS;
    }

    boolean isExpired(long now) {
        if (putOff != null && tries == 0) {
            deadline = putOff.getAsLong();
        }
        return nanosLeft(now) <= 0;
    }

    void onAnswer(Answer answer, Link from) {
        if (answer.hasRoute() && from.isFit()) {
            cluster.chooser().learn(call, answer.getRoute());
        }
        if (answer.hasFailure()) {
            onFailure(answer.getFailure(), from);
        } else if (until == Until.FINAL && answer.getOutcome().getOutcome() == io.landfall.api.Outcome.Kind.PENDING) {
            lastPending = answer;
            mayHaveArrived = true;
            retry(from, pause());
        } else {
            result.complete(answer);
        }
    }

    private void onFailure(Failure failure, Link from) {
        lastLocked = failure.hasLocked() ? failure : lastLocked;
        switch (Status.fromCodeValue(failure.getCode()).getCode()) {
            case UNAVAILABLE, DEADLINE_EXCEEDED, CANCELLED, ABORTED, INTERNAL, UNKNOWN ->
                onNoAnswer(from, failure.getMessage());
            // Its session's token ran out while it waited. That session ends, and a new one may have a newer token.
            case UNAUTHENTICATED -> onNoAnswer(from, failure.getMessage());
            case RESOURCE_EXHAUSTED -> {
                if (failure.hasSaturatedKey()) {
                    fail(new LandfallException(failure));
                    return;
                }
                // Bulk calls have their own share of a node, so their refusals say nothing about the others.
                if (!BulkQueue.isBulk(this)) {
                    cluster.window().refused();
                }
                if (cluster.waitsOutOverload() || mayHaveArrived) {
                    lastProblem = failure.getMessage();
                    retry(from, TimeUnit.MILLISECONDS.toNanos(failure.getRetryAfterMillis()) + pause());
                } else {
                    fail(new LandfallException(failure));
                }
            }
            // A node takes a call of a kind that it does not know for an empty one.
            default ->
                fail(
                        failure.getMessage().startsWith("the call is empty")
                                ? new LandfallException(Status.Code.FAILED_PRECONDITION, TOO_OLD)
                                : new LandfallException(failure));
        }
    }

    /** The copy that was sent may or may not have been carried out. */
    void onNoAnswer(Link from, String problem) {
        mayHaveArrived = true;
        onNotSent(from, from.address() + ": " + problem);
    }

    void onNotSent(@Nullable Link from, String problem) {
        lastProblem = problem;
        retry(from, pause());
    }

    /** Nothing the first time, and then doubling, with jitter. */
    private long pause() {
        int earlier = setbacks++;
        if (earlier == 0) {
            return 0;
        }
        long most = Math.min(MAX_PAUSE_NANOS, 2_000_000L << Math.min(earlier, 10));
        return ThreadLocalRandom.current().nextLong(most / 2, most);
    }

    private void retry(@Nullable Link avoid, long pauseNanos) {
        long left = nanosLeft(System.nanoTime());
        if (left <= 0) {
            expire();
        } else if (pauseNanos == 0) {
            cluster.send(this, avoid);
        } else if (pauseNanos >= left) {
            cluster.after(left, cluster.isClosed() || !isBulk() ? this::expire : () -> retry(avoid, pauseNanos));
        } else {
            cluster.after(pauseNanos, () -> cluster.send(this, avoid));
        }
    }

    void expire() {
        expired = true;
        if (lastPending != null) {
            result.complete(lastPending);
        } else if (lastLocked != null) {
            fail(new LandfallException(lastLocked.toBuilder()
                    .setCode(Status.Code.DEADLINE_EXCEEDED.value())
                    .setMessage("No answer in time (" + lastLocked.getMessage() + ").")
                    .build()));
        } else {
            fail(new LandfallException(Status.Code.DEADLINE_EXCEEDED, "No answer in time (" + lastProblem + ")."));
        }
    }

    void fail(LandfallException error) {
        result.completeExceptionally(error);
    }
}
