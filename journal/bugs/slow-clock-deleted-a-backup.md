# A clock that was behind made `--keep` delete a fresh backup

**Found by** a tester, with clocks that were set back.

**How it showed.** With two nodes down and the first shard's leader 30 days behind, a backup added a cut. The next `--full --keep 14d` deleted that full backup, a minute after its last point. All five clocks did the same.

**Cause.** With three readings of five, the median's bounds spanned all three, so each node kept its own time. And `Rotation` asked two clocks what time it was, but only the cluster's when a chain had ended.

**Fix.** Members that stay silent for a round are left out of the median. The manifest records the backup machine's time, and a chain is old only if each clock says so of its own dates. A chain from before cluster version 17 ends no earlier than it began.
The cost is that two wrong clocks among three running nodes now move the third. That clock only dates and orders. Judging a chain by its successor's start needed no new format, but would have kept every erased value for one more rotation.

**Test.** `WrongClockTest.aWrongClockIsOutvotedAlsoWhileTwoNodesAreDown`, `BucketBackupTest.aClustersClockThatWasBehindMakesNoChainOld`.
