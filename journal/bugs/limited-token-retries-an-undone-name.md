# A limited token was told to retry an undone name

**How it showed.** A developer who was mending restores suspected it from the code, and a unit test showed it. `pay` is lost as stale, and `pay~2` has landed in a collection that the token may not read, until a restore undid it. The token is told of `pay`: "read again and retry as 'pay~3'". It was not shown on real processes.

**Cause.** `VisibleFates` cuts out the attempts that a token may not read, and gives the advice afresh from those that are left. So it dropped the attempt that [forbids a retry](undone-name-lands-again.md).

**Fix.** If that would hide every undone attempt of a name, its fate is `WITHHELD`, as it was for that token before the restore. An undone repair is still to be retried.

**Not chosen.** A fate of `LOST` with a stale loss that is not retryable would be a new case for every client. They all know `WITHHELD`.

**Cost.** Such a token gets no `nextId`. A booking that commits carries no fate, so its path is the same.

**Tests.** `VisibleFatesTest.aNameThatWasUndoneOutOfSightIsWithheld`, which fails without the fix.
