# An exception stopped a `FairSemaphore` for good

**How it showed.** By reading; no input is known to throw there. It would have stopped a node's large calls, or its reads from the store.

**The cause.** Work that threw as it started left the flag set that says another thread is starting work, and kept its permit.

**The fix.** Such work gives up its permit, the rest start, and the exception is passed on afterwards. Releasing a permit twice does nothing.

**The test.** `FairnessTest.workThatThrowsNeitherKeepsItsPermitNorStopsTheSemaphore`.

**The cost.** None.

**A second reading.** By reading, nothing was found. The exception may reach a caller other than the one whose work threw.
