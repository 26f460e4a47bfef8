package io.landfall.client;

import io.grpc.Status;
import io.landfall.api.Failure;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A call that was refused or got no answer. No error ever means that a transaction is lost. */
public final class LandfallException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Status.Code code;
    private final transient @Nullable Outcome first;

    LandfallException(Status.Code code, String message) {
        this(code, message, null);
    }

    LandfallException(Failure failure) {
        this(
                Status.fromCodeValue(failure.getCode()).getCode(),
                failure.getMessage(),
                failure.hasFirst() ? Outcome.of(failure.getFirst()) : null);
    }

    private LandfallException(Status.Code code, String message, @Nullable Outcome first) {
        super(message);
        this.code = code;
        this.first = first;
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
        return Optional.ofNullable(first);
    }

    /** Whether the call may have been carried out all the same. */
    boolean isUnanswered() {
        return code == Status.Code.DEADLINE_EXCEEDED || code == Status.Code.CANCELLED;
    }

    /** What a future really failed with. */
    static Throwable unwrap(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    }
}
