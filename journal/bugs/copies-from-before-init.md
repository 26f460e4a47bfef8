# Five copies from before the first election started an empty cluster

**Who found it.** A tester of recovery, in the simulator.

**How it showed.** Five disks were copied while `init` waited, and restored after the cluster had served. It started with no collections.

**Cause.** Those disks are just those of founders that were rebooted before they met, and such founders went on by themselves after a fixed wait.

**Fix.** A directory whose logs are all empty, and that has no intact majority, says `NEVER_LED`. `resume` is refused then, since its list is true of both cases. Only a second `init` ends the wait. The fixed wait is gone.

**Cost.** An `init` that is interrupted by three reboots must be repeated.

**What is left.** Copies from after the first election are five present disks rolled back, which nothing shows.

**Tests.** `NodeRecoveryTest.theTimerDoesNotStartFiveDisksFromBeforeTheFirstElection`, which was the expected failure, and `FormerClusterTest.aSecondInitStartsNoFormerCluster`.
