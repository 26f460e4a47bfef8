package io.landfall.server.auth;

import io.landfall.api.Answer;
import io.landfall.api.Attempt;
import io.landfall.api.Failure;
import io.landfall.api.Fate;
import io.landfall.api.Outcome;
import io.landfall.server.calls.RetryAdvice;
import java.util.List;
import java.util.function.Predicate;

/// Cuts a name's fate down to the attempts that a caller could look up. Attempts of one name may differ in their
/// collections. If the one that holds the name is hidden, or its final loss, the caller learns only that it
/// must not retry.
final class VisibleFates {
    private final Predicate<Outcome> maySee;
    private final Predicate<String> mayRead;

    VisibleFates(Predicate<Outcome> maySee, Predicate<String> mayRead) {
        this.maySee = maySee;
        this.mayRead = mayRead;
    }

    /// The caller must be allowed to see the outcome that holds the fate, if there is one.
    Answer narrow(Answer answer) {
        Failure failure = answer.getFailure();
        if (!answer.getOutcome().hasFate() && !failure.hasFate() && !failure.hasFirst()) {
            return answer;
        }
        Answer.Builder cut = answer.toBuilder();
        Fate fate;
        if (answer.hasOutcome()) {
            fate = narrow(cut.getOutcomeBuilder());
        } else if (failure.hasFirst()) {
            fate = narrow(cut.getFailureBuilder().getFirstBuilder());
        } else {
            fate = narrow(failure.getFate());
            cut.getFailureBuilder().setFate(fate);
        }
        if (fate.getState() == Fate.State.WITHHELD) {
            cut.clearOtherAttempt();
            if (answer.hasFailure()) {
                RetryAdvice.give(cut.getFailureBuilder(), fate);
            }
        }
        return cut.build();
    }

    private Fate narrow(Outcome.Builder outcome) {
        Fate fate = narrow(outcome.getFate());
        if (fate.getState() == Fate.State.WITHHELD) {
            outcome.clearOtherAttempt();
            RetryAdvice.give(outcome, fate);
        }
        outcome.setFate(fate);
        return fate;
    }

    Fate narrow(Fate fate) {
        if (fate.hasOutcome() && !maySee.test(fate.getOutcome())) {
            return withheld(fate);
        }
        List<Attempt> visible = fate.getAttemptsList().stream()
                .filter(attempt -> attempt.getCollectionsList().stream().allMatch(mayRead))
                .toList();
        Fate cut = fate.toBuilder()
                .clearAttempts()
                .addAllAttempts(visible)
                .setUnlisted(fate.getUnlisted() + fate.getAttemptsCount() - visible.size())
                .build();
        return RetryAdvice.finalLoss(fate).equals(RetryAdvice.finalLoss(cut)) ? cut : withheld(fate);
    }

    private static Fate withheld(Fate fate) {
        return Fate.newBuilder()
                .setName(fate.getName())
                .setState(Fate.State.WITHHELD)
                .build();
    }
}
