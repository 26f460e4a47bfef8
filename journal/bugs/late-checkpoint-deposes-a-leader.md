# A leader whose checkpoint is late steps down, and blames its disk

**This is open.** It was found in a run of a drawn workload on five cold machines.

**How it showed.** Eight seconds into an overload that followed the loading of the data, one node stopped leading its groups, saying "its disk has stalled". Its disk was busy for a sixth of the time. The groups had new leaders a second later.

**The probable cause.** A log takes no entries once it is four intervals past its last checkpoint, since a start could not replay more. `LogWriter.isBacklogged` counts that wait, and `LeaderFitness.mustStepDown` takes 2.5 s of it for a stalled disk. The run did not record which condition held, but the rest fits:

- The node had written 1.9 GB, and went on writing 60 MB a second while its log's syncs fell from about 120 a second to 20. Those syncs took no longer than before.
- Its groups stopped committing at once, 2.8 s before it stepped down. With a log that was only slow, they would have committed on their followers' disks.
- It never logged that it had stalled, which rules out a failed evacuation, the other source of that message.

In the simulator, long turns and costly messages alone made no leader step down in this way. A late flush does.

**What to try.** Such a leader serves nothing, so its groups should move. But it could hand them over before its log is at the limit, and name the checkpoint as the reason. We also did not find out why the flush was late.

**Test.** `HungFlushTest.knownIssueALeaderWhoseCheckpointIsLateStepsDownAsIfItsDiskHadStalled` is expected to fail. The shunning for a store's backlog, which another run showed, has no such test.
