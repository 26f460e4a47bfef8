# `tx.check` gave a stand-in revision, and it was committed

**How it showed.** A tester's six threads each read a counter, and stored `tx.check(c, "counter").getRevision()`, as `Tx.read` advises. 298 of 300 commits stored a revision that never existed.
Without rivals the value was right. The Node.js client shows a function no revisions.

**The cause.** A key reads the same for a whole run, so `check` repeated the provisional entry that `read` had fetched.

**The fix.** Such a run is not submitted. The function runs again under the same ID, on confirmed reads. Fetching the key again would have shown one run two states of it.

**Test.** `LandfallTest.aRevisionFromCheckIsRealEvenIfTheKeyWasReadProvisionallyBefore`.

**Cost.** A function that reads and then checks one contended key runs twice, and its second read waits for the write ahead.
