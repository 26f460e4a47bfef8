# A snapshot across a drop blamed its caller

**Found by** a tester.

**How it showed.** A catch-up in a namesake that was still empty got `INVALID_ARGUMENT`, for the cluster's own cut. It should be `OUT_OF_RANGE`, so that the caller begins again.

**Cause.** `answerKnownChanges` read the saves that had started, and none had the revision at which the collection begins.

**Fix.** A page from before that revision waits for a new save.

**Test.** `ConsumersTest.aSnapshotThatCatchesUpInAnEmptyNamesakeIsOutOfRange`.
