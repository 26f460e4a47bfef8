# A full node never gave back the space of a dropped collection

**Who found it.** A tester, on real processes.

**How it showed.** One node had stopped taking entries. The operator dropped the large collection, and that node still held all of it two minutes later.

**The cause.** The store rewrote nothing while less was free than the node keeps, not even files whose rows were all dead.

**The fix.** A rewrite that gives space back may borrow three quarters of what is kept. What it will write is only an estimate, and a drop counts its rows as dead twice. So `GuardedRewrites` watches the free space, and gives the rewrite up before the last quarter goes. It tries again once there is more room, or more dead space.

A mistake that the test caught: RocksDB's binding passes on the flag that cancels a compaction only if it has been set before. So closing a store had not ended a running rewrite either.

**What is left.** RocksDB rewrites a family whole. If the live rows of that family do not fit, the node must be started with an empty folder.

**The tests.** `NearlyFullStoreTest.aDroppedGroupsSpaceComesBackThoughLessIsFreeThanIsKept` and `aRewriteThatIsLargerThanItSeemedIsGivenUp`.
