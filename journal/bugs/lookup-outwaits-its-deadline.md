# A lookup of an atomic commit outwaited its deadline

**Found by** a tester of the record of requests, by reading.

**How it showed.** In a simulation, an atomic commit's COMMIT was held up. A lookup with a deadline of 1 s failed, though the coordinator knew the outcome.

**The cause.** The coordinator waited 2 s for the revisions, and was told only the lookup's `wait`.

**The fix.** The lookup also carries how long its deadline allows. It then gets the commit without revisions.

**Cost.** One more number in that message between nodes.

**Test.** `LookupTest.anAtomicCommitIsToldWithinAShortDeadlineThoughItsRevisionsAreLate`, which failed before.
