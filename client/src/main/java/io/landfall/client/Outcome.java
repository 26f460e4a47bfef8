package io.landfall.client;

import io.landfall.api.Closure;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import java.util.List;
import java.util.Optional;

/** What became of a transaction. Only {@link Pending} can still change. */
public sealed interface Outcome {
    /** The attempt that this is the outcome of, such as {@code booking-81~2}. */
    String id();

    /** In the order submitted. Empty where the ledger never learned the parts, or did not answer. */
    List<PartOutcome> parts();

    /** Every part landed. */
    record Committed(String id, List<PartOutcome> parts) implements Outcome {}

    /**
     * Nothing of it will ever appear anywhere.
     *
     * @param reason unspecified if the function gave up, in which case {@code message} is what it said
     * @param retryable whether a new attempt, after reading again, can help
     * @param otherAttempt for {@code OTHER_ATTEMPT}, the attempt that was open or had landed; otherwise empty
     */
    record Lost(
            String id, List<PartOutcome> parts, Reason reason, boolean retryable, String otherAttempt, String message)
            implements Outcome {
        /** Whether the function given to {@code transact} chose not to submit. */
        public boolean gaveUp() {
            return reason == Reason.REASON_UNSPECIFIED;
        }
    }

    /**
     * Some parts landed, and the others never will. Do not run it again: repair it, or acknowledge it.
     *
     * @param repairName the name that its repair is submitted under
     * @param closure how it had been closed when this was read; empty while it is open
     */
    record Partial(String id, List<PartOutcome> parts, String message, String repairName, Optional<Closure> closure)
            implements Outcome {
        public List<PartOutcome> landed() {
            return inState(PartOutcome.State.LANDED);
        }

        /** Each carries its actions, so that they can be repaired. */
        public List<PartOutcome> notLanded() {
            return inState(PartOutcome.State.NOT_LANDED);
        }

        private List<PartOutcome> inState(PartOutcome.State state) {
            return parts.stream().filter(part -> part.getState() == state).toList();
        }
    }

    /** Not known by the deadline. It may yet land: resolve the ID, or make the same call again. */
    record Pending(String id, List<PartOutcome> parts, String message) implements Outcome {}

    /** A kind that this client does not know is pending, never lost. */
    static Outcome of(io.landfall.api.Outcome answer) {
        String id = answer.getId();
        List<PartOutcome> parts = answer.getPartsList();
        return switch (answer.getOutcome()) {
            case COMMITTED -> new Committed(id, parts);
            case LOST ->
                new Lost(
                        id,
                        parts,
                        answer.getReason(),
                        answer.getRetryable(),
                        answer.getOtherAttempt(),
                        answer.getMessage());
            case PARTIAL ->
                new Partial(
                        id,
                        parts,
                        answer.getMessage(),
                        answer.getRepairName(),
                        answer.hasClosure() ? Optional.of(answer.getClosure()) : Optional.empty());
            case PENDING, KIND_UNSPECIFIED, UNRECOGNIZED -> new Pending(id, parts, answer.getMessage());
        };
    }
}
