# Slow logs shut out a trickle of calls

**Found by** `SlowLogDrainTest`, in the first full run of the tests after credits had ceased to lapse. No release had it.

**How it showed.** With three of five logs taking seconds for each sync, and 25 calls a second, a transaction with a timeout of 60 s was refused at the door. The known issues advise just that timeout for such disks.

**The cause.** Answers took 9 s, so the pool fell to its least size, and its lease grew to over 3 s. The calls that a full pool still lets in, its probes, were eight for each lease. That is 40 a second while a cell is silent, but 2.4 once it answers slowly.

**The fix.** Eight calls may always start within the shortest lease, of 200 ms. It costs an overloaded cell up to 40 calls a second from each node, which a silent one already got. A slow cell still refuses more than that until its baseline has been learned anew.

**The test** is `SlowLogDrainTest.knownIssueAMajorityOfSlowLogsCommitsOnlyWithALongerTimeout`, unchanged.
