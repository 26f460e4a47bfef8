package io.landfall.server;

import io.grpc.Status;
import io.landfall.api.Failure;

/// A request that was not carried out. The message says what to do next.
public final class Refusal extends RuntimeException {
    public static final int RETRY_AFTER_MILLIS = 50;
    public static final String NO_MAJORITY =
            "no majority answered in time; send the same request again, and check `landfall status`";

    private final Status.Code code;

    public Refusal(Status.Code code, String message) {
        super(message, null, false, false);
        this.code = code;
    }

    public static Refusal invalid(String message) {
        return new Refusal(Status.Code.INVALID_ARGUMENT, message);
    }

    public static Refusal noMajority() {
        return new Refusal(Status.Code.UNAVAILABLE, NO_MAJORITY);
    }

    public Failure toFailure() {
        return Failure.newBuilder()
                .setCode(code.value())
                .setMessage(String.valueOf(getMessage()))
                .setRetryAfterMillis(code == Status.Code.RESOURCE_EXHAUSTED ? RETRY_AFTER_MILLIS : 0)
                .build();
    }
}
