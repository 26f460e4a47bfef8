# A loss named the attempt that its fate withheld

**Found by** a tester.

**How it showed.** Beside a `WITHHELD` fate, the outcome's `otherAttempt` gave the ID of the hidden attempt.

**The cause.** `VisibleFates` cleared the answer's field of that name, but not the outcome's.

**The fix.** It clears both. `partials repair`, which followed that ID only to be refused, now reports the loss, and still exits with an error.

**Cost.** None.

**Test.** `VisibleFatesTest.aHiddenAttemptThatStoodInTheWayIsNotNamed`.
The audit's `one-outcome` required the field in every sighting. Beside a withheld fate, it now requires its absence.
