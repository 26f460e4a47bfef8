package io.landfall.client;

import com.google.protobuf.Timestamp;
import io.landfall.api.Attempt;
import io.landfall.api.Closure;
import io.landfall.api.Fate.State;
import io.landfall.api.LockedKey;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What became of one attempt of a name. Only {@link Pending} can still change. A loss does not mean that the name is
 * lost, since another attempt may have landed: see {@link #fate}. The result of {@code transact} always speaks for the name.
 *
 * <p>Two answers about one final outcome are equal, though their advice, {@link #replay} and {@link #fate} may differ.
 */
public sealed interface Outcome {
    /** All of it, in the API's form. */
    io.landfall.api.Outcome answer();

    /** The attempt that this is the outcome of, such as {@code booking-81~2}. */
    default String id() {
        return answer().getId();
    }

    /** In the order submitted. Empty where the ledger never learned the parts, or did not answer. */
    default List<PartOutcome> parts() {
        return answer().getPartsList();
    }

    /** For people: what happened, and what to do next. */
    default String message() {
        return answer().getMessage();
    }

    /** When the ledger took the attempt up. Empty if this outcome did not come from the ledger. */
    default Optional<Instant> time() {
        Timestamp time = answer().getTime();
        return answer().hasTime()
                ? Optional.of(Instant.ofEpochSecond(time.getSeconds(), time.getNanos()))
                : Optional.empty();
    }

    /**
     * Whether an earlier call brought this about, so that nothing which this call's function decided has landed. The
     * client's own resends do not count.
     */
    default boolean replay() {
        return answer().getReplay();
    }

    /** As {@link Draft#label} gave it, or empty. */
    default String label() {
        return answer().getLabel();
    }

    /** As {@link Draft#result} gave it in the run that landed, which may be an earlier call's. Otherwise empty. */
    default String result() {
        return answer().getResult();
    }

    /** As {@link Draft#actor} gave it, or empty. */
    default String actor() {
        return answer().getActor();
    }

    /** The ID of the token that submitted it. Empty on a cluster without security. */
    default String by() {
        return answer().getBy();
    }

    /** What had become of its name. Empty from the call that commits, in lists of partials, and if the ledger was silent. */
    default Optional<Fate> fate() {
        return answer().hasFate() ? Optional.of(new Fate(answer().getFate(), Optional.of(this))) : Optional.empty();
    }

    /** For a loss or a pending outcome: the key that an atomic transaction kept it from, if this call waited for it. */
    default Optional<LockedKey> locked() {
        return answer().hasLocked() ? Optional.of(answer().getLocked()) : Optional.empty();
    }

    /** Every part landed. */
    record Committed(io.landfall.api.Outcome answer) implements Outcome {
        /** False if it is atomic, and its parts had yet to get their revisions. A lookup has them. */
        public boolean hasRevisions() {
            return !answer.getWithoutRevisions();
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Committed that
                    && (hasRevisions() && that.hasRevisions()
                            ? lasting(answer).equals(lasting(that.answer))
                            : withoutRevisions().equals(that.withoutRevisions()));
        }

        private io.landfall.api.Outcome withoutRevisions() {
            var bare = lasting(answer).toBuilder().setWithoutRevisions(true);
            bare.getPartsBuilderList().forEach(PartOutcome.Builder::clearRevision);
            return bare.build();
        }

        @Override
        public int hashCode() {
            return id().hashCode();
        }
    }

    /** Nothing of this attempt will ever appear anywhere. */
    record Lost(io.landfall.api.Outcome answer) implements Outcome {
        /** For a name that {@code transact} declined because a check could never pass, what that check met. */
        public Reason reason() {
            Reason cause = answer.getDeclined().getCause();
            return cause == Reason.REASON_UNSPECIFIED ? answer.getReason() : cause;
        }

        /**
         * Whether a new attempt, after reading again, can help. Never if the name has landed, is open or was declined.
         * If later attempts have run, it goes by the last of them.
         */
        public boolean retryable() {
            return answer.getRetryable();
        }

        /** Whether every attempt of the name is lost, and this one is not the last of them. */
        public boolean hasLaterLoss() {
            List<Attempt> attempts = answer.getFate().getAttemptsList();
            return answer.getFate().getState() == State.LOST
                    && !attempts.isEmpty()
                    && !attempts.get(attempts.size() - 1).getId().equals(id());
        }

        /** For {@code OTHER_ATTEMPT}, the attempt that stood in its way; otherwise empty. */
        public String otherAttempt() {
            return answer.getOtherAttempt();
        }

        /** Whether the application declined the name, in which case {@link #message} is what it said. */
        public boolean gaveUp() {
            return reason() == Reason.DECLINED;
        }

        @Override
        public String message() {
            return answer.hasDeclined() ? answer.getDeclined().getNote() : answer.getMessage();
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Lost that && lasting(answer).equals(lasting(that.answer));
        }

        @Override
        public int hashCode() {
            return id().hashCode();
        }
    }

    /** Some parts landed, and the others never will. Do not run it again: repair it, or acknowledge it. */
    record Partial(io.landfall.api.Outcome answer) implements Outcome {
        /** The name that its repair is submitted under. */
        public String repairName() {
            return answer.getRepairName();
        }

        /** As {@link Draft#context} gave it, or empty. */
        public String context() {
            return answer.getContext();
        }

        /** How it had been closed when this was read; empty while it is open. */
        public Optional<Closure> closure() {
            return answer.hasClosure() ? Optional.of(answer.getClosure()) : Optional.empty();
        }

        public List<PartOutcome> landed() {
            return inState(PartOutcome.State.LANDED);
        }

        /** Each carries its actions, so that they can be repaired. A part that only checked has none. */
        public List<PartOutcome> notLanded() {
            return inState(PartOutcome.State.NOT_LANDED);
        }

        /**
         * The parts in collections that were given up, which may or may not have landed. If there is one, the partial
         * takes no repair, and a person must acknowledge it.
         */
        public List<PartOutcome> unknown() {
            return inState(PartOutcome.State.UNKNOWN);
        }

        /**
         * Whether {@link Draft#redo} takes every missing part: each only adds, and none was turned away by a check.
         */
        public boolean canBeRedone() {
            return parts().stream().allMatch(part -> Draft.obstacleToRedo(part) == null);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Partial that && lasting(answer).equals(lasting(that.answer));
        }

        @Override
        public int hashCode() {
            return id().hashCode();
        }

        private List<PartOutcome> inState(PartOutcome.State state) {
            return parts().stream().filter(part -> part.getState() == state).toList();
        }
    }

    /** Not known by the deadline. It may yet land: resolve the ID, or make the same call again. */
    record Pending(io.landfall.api.Outcome answer) implements Outcome {}

    /** A kind that this client does not know is pending, never lost. */
    static Outcome of(io.landfall.api.Outcome answer) {
        return switch (answer.getOutcome()) {
            case COMMITTED -> new Committed(answer);
            case LOST -> new Lost(answer);
            case PARTIAL -> new Partial(answer);
            case PENDING, KIND_UNSPECIFIED, UNRECOGNIZED -> new Pending(answer);
        };
    }

    private static io.landfall.api.Outcome lasting(io.landfall.api.Outcome answer) {
        return answer.toBuilder()
                .clearRetryable()
                .clearMessage()
                .clearReplay()
                .clearFate()
                .clearLocked()
                .build();
    }
}
