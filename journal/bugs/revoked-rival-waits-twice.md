# A revoked rival waits for twice the promised time

**This is open.**

**How it showed.** The check of the promises compared "a rival waits for a hold for at most 15.5 s" with the tests. `CollectionTest` requires a revoked part to wait twice as long for an older holder,
which is 23 or 31 s at the default hold. No document said so.

**The cause** is deliberate (`Admission.holdAgainst`). Two revoked transactions can neither give way nor be wounded, and [holds.pml](../../testing/models/holds.pml) shows that with equal waits they can revoke each other for ever.

**Why it is not fixed.** The two waits must differ. The shorter one cannot be under the holder's protection, or a commit that arrives within its hold could fail, which is promise 6. That protection is already 15.5 s.
Doubling only if the holder was revoked too does not work: that may have happened in another collection. Equal waits were run: the test below then passes, but `ofTwoThatRevokeEachOtherTheYoungerWaitsOutTheHoldTwice` fails, and they are the model's planted bug `EQUAL_PATIENCE`.
Any smaller factor still passes 15.5 s.

**The test.** `CollectionTest.aRivalThatWasItselfRevokedWaitsNoLongerThanTheHolderIsProtected` is expected to fail. The README, the manual and the design now give the longer wait.
