package io.landfall.core.coordinator;

import io.landfall.core.message.ToCollection.Step.Verb;
import java.util.List;

/// Confirms that a write was refused *while* all the checks of its transaction held.
///
/// Collections answer PEND at different moments, and a rival can commit in all of them between two of those. So once
/// every check has passed, the add is tried again, and after that the parts that check are asked whether they are
/// still staged. Their keys were then reserved from before that second try until after it. Neither step logs anything.
///
/// The checks of the add's own part held at the first try. So did those of the others, since a revision is read before
/// it is checked, unless a key that they want absent has been deleted since the transaction began. Only if that cannot
/// be ruled out does the second try repeat its own part's checks, because on a hot key those are stale every time.
///
/// Only an add can be tried again. Any other refusal stands on its first try, unless there may be such a deletion.
final class RefusalCheck {
    private final List<Participant> participants;
    private boolean addsAsked;
    private boolean checksAsked;

    RefusalCheck(List<Participant> participants) {
        this.participants = participants;
    }

    /// Whether one second try can settle it. It cannot if it would have to repeat too many checks, or those of two
    /// refused parts, which reserve nothing.
    boolean canBeConfirmed() {
        if (participants.stream().anyMatch(this::lacksASecondTry)) {
            return false;
        }
        return participants.stream()
                .filter(this::mustRepeatChecks)
                .noneMatch(participant -> !participant.canRepeatChecks()
                        || participants.stream()
                                .anyMatch(other ->
                                        !other.equals(participant) && other.hasRefusedWrite() && other.checks()));
    }

    /// Asks what is still to be asked. Call it only once every check has passed, and while no answer is doubtful.
    boolean isConfirmed() {
        if (!addsAsked) {
            addsAsked = true;
            participants.stream()
                    .filter(this::hasChecksElsewhere)
                    .forEach(participant -> participant.recheckAdd(mustRepeatChecks(participant)));
        }
        if (participants.stream().anyMatch(participant -> participant.hasFailedAnAdd() && participant.isAsking())) {
            return false;
        }
        if (!checksAsked) {
            checksAsked = true;
            participants.stream().filter(Participant::checks).forEach(participant -> participant.ask(Verb.PEEK));
        }
        return participants.stream().noneMatch(Participant::mayFailACheck);
    }

    private boolean mustRepeatChecks(Participant participant) {
        return participant.hasFailedAnAdd() && participant.checks() && mayPrecedeADeletion(participant);
    }

    private boolean lacksASecondTry(Participant participant) {
        return participant.hasRefusedWrite() && !participant.hasFailedAnAdd() && mayPrecedeADeletion(participant);
    }

    private boolean mayPrecedeADeletion(Participant refused) {
        return participants.stream().anyMatch(other -> !other.equals(refused) && other.mayRestOnADeletion());
    }

    private boolean hasChecksElsewhere(Participant participant) {
        return participant.hasFailedAnAdd()
                && participants.stream().anyMatch(other -> !other.equals(participant) && other.checks());
    }
}
