# A decline that was answered with 403 had declined the name

**How it showed.** A tester's token declined a name with a reason that named a collection which it may not read. It got 403, and the name was declined for good.

**Cause.** The reason's collections were checked only in the answer.

**Fix.** They are checked in the call.

**Test.** `PermissionsTest.aDeclineThatItsTokenCouldNotReadHasNoEffect`.
