package io.landfall.client;

import io.grpc.Status;
import io.landfall.api.Failure;
import io.landfall.api.LockedKey;
import io.landfall.api.SaturatedKey;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;

/** A call that was refused or got no answer. No error ever means that a transaction is lost. */
public final class LandfallException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Status.Code code;
    private final Failure failure;

    LandfallException(Status.Code code, String message) {
        this(Failure.newBuilder().setCode(code.value()).setMessage(message).build());
    }

    LandfallException(Failure failure) {
        super(failure.getMessage());
        this.code = Status.fromCodeValue(failure.getCode()).getCode();
        this.failure = failure;
    }

    /**
     * {@code DEADLINE_EXCEEDED} if no node answered in time, {@code CANCELLED} if the client was closed, and {@code
     * OUT_OF_RANGE} for an ID or for changes that are past their retention.
     */
    public Status.Code code() {
        return code;
    }

    /** For {@code ALREADY_EXISTS}, an ID reused with other content: the outcome of the transaction that has the ID. */
    public Optional<Outcome> first() {
        return failure.hasFirst() ? Optional.of(Outcome.of(failure.getFirst())) : Optional.empty();
    }

    /** For {@code ALREADY_EXISTS}: whether the name belongs to a request with another fingerprint. */
    public boolean isOtherRequest() {
        return failure.getOtherRequest();
    }

    /** For an ID or a name that was reused, is unknown or has expired: what has become of the name, if that is known. */
    public Optional<Fate> fate() {
        return failure.hasFate()
                ? Optional.of(new Fate(failure.getFate(), Optional.empty()))
                : first().flatMap(Outcome::fate);
    }

    /**
     * For {@code RESOURCE_EXHAUSTED}: the key that refused the call, because more transactions want it than it can serve.
     * Nothing of the call has landed, and the name is still open. See {@link Settings#withPatience}.
     */
    public Optional<SaturatedKey> saturatedKey() {
        return failure.hasSaturatedKey() ? Optional.of(failure.getSaturatedKey()) : Optional.empty();
    }

    /**
     * For {@code FAILED_PRECONDITION}: whether the cluster's disks are too full for the call. It is no loss. The name is
     * still open, so make the same call again once there is room.
     */
    public boolean isDiskFull() {
        return failure.getDiskFull();
    }

    /** For {@code DEADLINE_EXCEEDED}: the key that an atomic transaction kept the call from, and what that waits for. */
    public Optional<LockedKey> locked() {
        return failure.hasLocked() ? Optional.of(failure.getLocked()) : Optional.empty();
    }

    /** For changes that are past their retention: the last revision that has been pruned. Those after it remain. */
    public OptionalLong prunedThrough() {
        return failure.getPrunedThrough() == 0 ? OptionalLong.empty() : OptionalLong.of(failure.getPrunedThrough());
    }

    /** Whether the call may have been carried out all the same. */
    boolean isUnanswered() {
        return code == Status.Code.DEADLINE_EXCEEDED || code == Status.Code.CANCELLED;
    }

    /** Whether it comes of silence or of general overload, and so says only that the call should be made again. */
    boolean isPassing() {
        return isUnanswered() || (code == Status.Code.RESOURCE_EXHAUSTED && !failure.hasSaturatedKey());
    }

    /** Whether a finish was refused before anybody looked at its name. */
    boolean isUnread() {
        return code == Status.Code.INVALID_ARGUMENT && !failure.getEndsCall();
    }

    boolean isConflictOfWrites() {
        return failure.getConflictingWrites();
    }

    /** What a future really failed with. */
    static Throwable unwrap(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    }
}
