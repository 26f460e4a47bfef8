package io.landfall.undo;

import io.grpc.Status;
import java.util.Set;

/// Why one transaction cannot be undone. The message goes on from "refused: ".
public final class Refusal extends RuntimeException {
    /// The errors of a call that concern one transaction, and that sending it again would not cure.
    public static final Set<Status.Code> CODES = Set.of(
            Status.Code.NOT_FOUND,
            Status.Code.OUT_OF_RANGE,
            Status.Code.INVALID_ARGUMENT,
            Status.Code.ALREADY_EXISTS,
            Status.Code.PERMISSION_DENIED,
            Status.Code.FAILED_PRECONDITION,
            Status.Code.DATA_LOSS);

    private final Status.Code code;
    private final long prunedThrough;

    public Refusal(String why) {
        this(Status.Code.FAILED_PRECONDITION, why);
    }

    public Refusal(Status.Code code, String why) {
        this(code, why, 0);
    }

    public Refusal(Status.Code code, String why, long prunedThrough) {
        super(why, null, false, false);
        this.code = code;
        this.prunedThrough = prunedThrough;
    }

    public boolean isNotFound() {
        return code == Status.Code.NOT_FOUND;
    }

    String why() {
        return String.valueOf(getMessage());
    }

    /// The last revision of the changes that are gone, by a retention or a drop. 0 if the cluster did not say.
    public long prunedThrough() {
        return prunedThrough;
    }
}
