package io.landfall.core.coordinator;

import io.landfall.core.message.ToCollection.Step.Verb;
import java.util.List;

/// Confirms that an add failed *while* all the checks of its transaction held.
///
/// Collections answer PEND at different moments, and a rival can commit in all of them between two of those. So once
/// every check has passed, the add is tried again, and after that the parts that check are asked whether they are
/// still staged. Their keys were then reserved from before that second try until after it. Neither step logs anything.
///
/// The checks of the add's own part held at the first try. So did those of the others, since a revision is read before
/// it is checked, unless a key that they want absent has been deleted since the transaction began. Only if that cannot
/// be ruled out does the second try repeat its own part's checks, because on a hot key those are stale every time.
final class FailedAdd {
    private final List<Leg> legs;
    private boolean addsAsked;
    private boolean checksAsked;

    FailedAdd(List<Leg> legs) {
        this.legs = legs;
    }

    /// Whether one second try can settle it. It cannot if it would have to repeat too many checks, or those of two
    /// refused parts, which reserve nothing.
    boolean canBeConfirmed() {
        return legs.stream()
                .filter(this::mustRepeatChecks)
                .noneMatch(leg -> !leg.canRepeatChecks()
                        || legs.stream()
                                .anyMatch(other -> !other.equals(leg) && other.hasFailedAnAdd() && other.checks()));
    }

    /// Asks what is still to be asked. Call it only once every check has passed, and while no answer is doubtful.
    boolean isConfirmed() {
        if (!addsAsked) {
            addsAsked = true;
            legs.stream().filter(this::hasChecksElsewhere).forEach(leg -> leg.recheckAdd(mustRepeatChecks(leg)));
        }
        if (legs.stream().anyMatch(leg -> leg.hasFailedAnAdd() && leg.isAsking())) {
            return false;
        }
        if (!checksAsked) {
            checksAsked = true;
            legs.stream().filter(Leg::checks).forEach(leg -> leg.ask(Verb.PEEK));
        }
        return legs.stream().noneMatch(Leg::mayFailACheck);
    }

    private boolean mustRepeatChecks(Leg leg) {
        return leg.hasFailedAnAdd()
                && leg.checks()
                && legs.stream().anyMatch(other -> !other.equals(leg) && other.mayRestOnADeletion());
    }

    private boolean hasChecksElsewhere(Leg leg) {
        return leg.hasFailedAnAdd() && legs.stream().anyMatch(other -> !other.equals(leg) && other.checks());
    }
}
