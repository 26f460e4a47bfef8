package io.landfall.server.common;

import io.grpc.Status;
import io.landfall.api.Failure;
import java.io.IOException;

/// A request that was not carried out. The message says what to do next.
public final class ApiException extends RuntimeException {
    public static final int RETRY_AFTER_MILLIS = 50;
    public static final String NO_MAJORITY =
            "no majority answered in time; send the same request again, and check `landfall status`";

    private final Status.Code code;
    private final boolean conflictingWrites;

    public ApiException(Status.Code code, String message) {
        this(code, message, false);
    }

    private ApiException(Status.Code code, String message, boolean conflictingWrites) {
        super(message, null, false, false);
        this.code = code;
        this.conflictingWrites = conflictingWrites;
    }

    public static ApiException conflictingWrites(String message) {
        return new ApiException(Status.Code.INVALID_ARGUMENT, message, true);
    }

    public static ApiException invalid(String message) {
        return new ApiException(Status.Code.INVALID_ARGUMENT, message);
    }

    public static ApiException malformed(IOException cause) {
        return invalid("the message is malformed: " + cause.getMessage());
    }

    public static ApiException noMajority() {
        return new ApiException(Status.Code.UNAVAILABLE, NO_MAJORITY);
    }

    public Failure toFailure() {
        return Failure.newBuilder()
                .setCode(code.value())
                .setMessage(String.valueOf(getMessage()))
                .setRetryAfterMillis(code == Status.Code.RESOURCE_EXHAUSTED ? RETRY_AFTER_MILLIS : 0)
                .setConflictingWrites(conflictingWrites)
                .build();
    }
}
