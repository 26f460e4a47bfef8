# The console's page of a transaction was not exact

**How it showed.** A tester of the console saw `a b` with one space, two and a tab look alike. A key that ended in a right-to-left override turned 12345 into 54321. Long text, bytes and writes past the 20th could not be seen.

**Cause.** Keys were plain text, which a browser collapses and reorders, and the page had its own limits.

**Fix.** A key or an ID that could be misread is quoted, with escapes, and each is isolated from its neighbours' direction. The limits are gone, since a transaction has at most 1 MiB, and long lists scroll.

**Test.** `ConsolePartialTest.keysThatDifferLookDifferentAndTurnNoDigitsRound` and `everyActionIsShownWhole`.

## The same elsewhere on the page

That fix missed the contended keys, the slow transactions, notes, and every message of a node. The advice to retry `a  b` named `a b~2`, which is another name.
The table of keys also cut them at 120 characters, called a range by its first key, and showed a key named `(the whole collection)` as just that.

All of these now go through `idText` or `prose`. A survey carries whole keys, and is bounded by their bytes. `ConsoleWordsTest` has the cases, with a real node's answers.

"Conflicts in 10 s" was a count that faded by 1/e every ten seconds, so a thousand conflicts were still fifty after 30 s. It is now the sum of ten one-second summaries. Each keeps its twelve highest keys once it has ended, so the memory is about twice what it was.
