# Reads of the log waited for a whole spare segment to be written

**How it showed.** By [a reading of the log's queues](../kind-starvation.md#the-log-the-network-and-the-store). It was not seen on real nodes.

**The cause.** Two threads served one queue, for reads, trims and the pieces of a spare. Each piece is synced under a lock that held the second thread too. A batch of the log can be 16 pieces long, so with slow syncs
and heavy writes the pieces pile up, and a read waits for up to 128 syncs. At 100 ms a sync that is 13 s for each message to a follower that is behind, and `DiskWatch` would call the node stalled.
Spares are written just when trimming frees none, as when such a follower pins the log.

**The fix.** Spares and trims have a thread of their own.

**The test.** `FileSharedLogTest.aReadDoesNotWaitForASpareToBeWritten`, whose read times out without it.

**What it cost.** One thread.
