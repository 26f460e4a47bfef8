# One unrecorded call failed every later audit

**Found by** a developer, who had just made `audit` fail for such calls.

**How it showed.** After a crash had cut one line of the trail short, every `audit` of admin calls exited with 1, until the line aged out. Calls that a flood had lost did the same until a restart, and were then forgotten.

**Cause.** The node kept only a count, in memory.

**Fix.** The node keeps the times of the first and the last call that it lost, and writes them into the trail with its next write. A line that cannot be read lies between the line before it and the next line or the restart. `audit` fails only if such a gap meets its span.

A node whose disk refuses the trail, and that stops before another call has been written, still forgets. Nothing else on that node outlasts it, and no call may wait for a majority. That stays among the known issues.

**Tests.** `AuditTrailTest.aLineThatWasCutShortIsDatedByItsNeighboursAndByTheRestart`, the two after it, and `RetiredAuditTest.thoseWhoseTimeIsKnownFailOnlyAnAuditOfThatTime`.
