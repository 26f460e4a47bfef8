# Nothing commits at the default timeout if a majority needs a very slow log (open)

**How it showed.** It was noted during the work on [slow elections](slow-vote.md). In the simulator, with three of five logs slow, of twenty bookings over two collections:

| A write to a slow log takes | At the default `timeout`, 5 s | At 60 s |
| --- | --- | --- |
| 2 s | all commit | not tried |
| 4 s | all are lost as `TIMED_OUT` | one with a single part was tried, and commits |
| 6, 8 s | all are lost as `TIMED_OUT` | all commit, in 20 to 80 s |

Every outcome is true, and nothing is lost. [The manual](../../docs/operating/failures.md#a-disk-that-hangs) says that such groups commit as fast as their disks allow.

**The cause.** A PEND waits for the fsync that is under way, and then for its own. That takes longer than the timeout, so its coordinator gives up.

**Why it is open.** The timeout does what it was asked to. One that grew with the disks' delay would no longer bound how long a transaction holds its other keys, and callers' deadlines would end the calls instead. No fix was built.

**Test.** `SlowLogDrainTest.knownIssueAMajorityOfSlowLogsCommitsOnlyWithALongerTimeout`, which is expected to fail.
