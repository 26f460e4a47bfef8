package io.landfall.core.coordinator;

import io.landfall.core.message.ToCollection.Step.Verb;
import java.util.List;

/// Confirms that an add failed *while* the checks of its transaction's other parts held.
///
/// Collections answer PEND at different moments, and a rival can commit in all of them between two of those. So once
/// every check has passed, the add is tried again, and after that the parts that check are asked whether they are
/// still staged. Their keys were then reserved from before that second try until after it. Neither step logs anything.
final class FailedAdd {
    private final List<Leg> legs;
    private boolean addsAsked;
    private boolean checksAsked;

    FailedAdd(List<Leg> legs) {
        this.legs = legs;
    }

    /// Asks what is still to be asked. Call it only once every check has passed, and while no answer is doubtful.
    boolean isConfirmed() {
        if (!addsAsked) {
            addsAsked = true;
            legs.stream().filter(this::hasChecksElsewhere).forEach(Leg::recheckAdd);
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

    private boolean hasChecksElsewhere(Leg leg) {
        return leg.hasFailedAnAdd() && legs.stream().anyMatch(other -> !other.equals(leg) && other.checks());
    }
}
