# An idle node was counted although its disk hung

**How it showed.** A node's fsyncs hung in an idle cluster, and `status` said for as long as that lasted that it could take two failures. A review of [the watch on the disk](stalled-store.md) found it.

**The cause.** `DiskWatch` times the work that the disk is given, and it was given none.

**The fix.** A log that has had no write for 2 s is given the record of the node's run again, as at a checkpoint.

**Rejected.** An fsync with nothing written need not reach the disk. The store is not probed: it is in the same folder, and a probe would be a flush, which leaves a file.

**The tests.** `StalledNodeTest.anIdleNodeWhoseLogHangsIsNotCounted` and `SickNodesTest.anIdleClusterDoesNotCountASickNodeEither` fail without it.

**The cost.** An idle node makes one fsync every 2 s, and its log grows by about a megabyte a day until the next checkpoint. So a copy of a running node's folder is an old disk
two seconds later, even if the cluster is idle. No format changed.
