# A restore forgot a first attempt that was lost after the cut

**How it showed.** A tester of the fixes landed `N~2` in the cut and resolved `N` after it. The restored cluster did not know `N`. It was a regression of [reading later full backups](restore-forgets-later-fulls.md).

**Cause.** Every later row of a name that had landed in the cut was skipped, but that row also holds the first attempt's outcome.

**Fix.** Such a row is kept, with its partial as at the cut.

**Cost.** None.

**Tests.** `RestoredNamesTest.aFirstAttemptThatWasLostAfterTheCutStaysLost`.
