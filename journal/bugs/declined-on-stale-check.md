# Names were declined on checks by hand that had never held

**How it showed.** In Java, a function made plain reads and checked them with `expect` or `expectCollection`. If a rival came between, the name could be declined for good: by a `giveUp`
on a sum that never existed, by an insert of a key made from a stale scan, or by a later read through `tx` that disagreed with the check.

**Cause.** Only reads through `tx` were confirmed before a decline or a throw, and a check by hand that a key is absent was taken for an insert.

**Fix.** `ReadingDraft` keeps each `CheckByHand`, and they are confirmed with the reads. After a miss the function runs again. The same miss twice shows that the revision comes from no new read.
A throw is then passed on, and a `giveUp` ends as a retryable `STALE` loss that declines nothing. If the function has itself read the key's true revision, the decline stands.

**Tests.** `ChecksByHandTest`, and `LandfallTest.anInsertIsNotRefusedForGoodWhileACheckMadeByHandIsStale`.

**Cost.** A function with checks by hand that gives up or throws costs one more transaction. One with a fixed, stale revision runs once or twice more.

**What failed.** The first fix confirmed them only after a refused insert, and left out checks of absence.

**A second reading.** By reading, no order of plain reads, rivals and deletions makes a check that came from a new read miss in the same way twice, so none declines a name. One more cost showed:
a fixed `expect(collection, key, 0)` on a key that exists and changes between every two runs looks like a key that comes and goes. That call runs until its deadline, and declines nothing. `insert` does not do that.
