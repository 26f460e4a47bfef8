# An idle collection logged its clock for ever

A tester of the core found it by reading the fix for [a lapse that was never retried](lapse-never-retried.md).

The sweep for retries stops at the first row that is not due. The other sweep ends that timer later, but `TimerSweeper.tick` still took its deadline for the next one. So the collection logged its clock every 0.8 s until its term ended.

A sweep for retries that has nothing due now sets no deadline. That costs nothing. The test is `ExpiryTest.aCollectionIsIdleOnceTheTimerAfterARetriedOneHasLapsed`.
