# The console's page of a transaction was not exact

**How it showed.** A tester of the console saw `a b` with one space, two and a tab look alike. A key that ended in a right-to-left override turned 12345 into 54321. Long text, bytes and writes past the 20th could not be seen.

**Cause.** Keys were plain text, which a browser collapses and reorders, and the page had its own limits.

**Fix.** A key or an ID that could be misread is quoted, with escapes, and each is isolated from its neighbours' direction. The limits are gone, since a transaction has at most 1 MiB, and long lists scroll.

**Test.** `ConsolePartialTest.keysThatDifferLookDifferentAndTurnNoDigitsRound` and `everyActionIsShownWhole`.
