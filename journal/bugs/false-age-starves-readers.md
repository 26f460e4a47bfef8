# Three open reads with a false age kept every other reader from a key (partly open)

**How it showed.** A tester kept three HTTP reads open that claimed to be older than any other, and never submitted. An honest `transact` on that key then committed nothing, and timed out. Nothing was lost.

**Cause.** Each new turn went ahead of the honest reader. The line moved and was short, so that reader was neither answered anyway nor refused.

**Fix.** No transaction's first read goes ahead of another's that has waited for 5 s. An age cannot be verified: the ledger gives a true old one to any name that was lost long ago.

**A failed attempt.** With 2 s, the retries of an honest burst could not pass its other readers, and some of the burst failed (`aBurstOfReadersThatHasBeenLetInAllGetsThrough`).

**Test.** `FalseAgeTest` failed before. In the tester's script the honest calls now commit.

**Cost.** None was seen for honest callers. Beside such a caller they still wait about 5 s each. If that matters, revoke its token.

## Still open

A second tester got round the fix in two ways: the false names read another key first, or the honest function does. A turn has one age for all its keys, which is fixed at its first read. And an honest part gives way to any older turn.
Mending that means that turns and parts no longer share one order, on which their freedom from deadlock rests. No such fix was built. `FalseAgeTest.knownIssueButNotIfEachOfThoseNames…` is expected to fail, and shows the first way.
