# A hung flush left a log that no start could replay

- **Found by:** a tester of storage.
- **Symptom:** the fsyncs of `state/` hung while those of `log/` went on, under bookings that were refused. The log grew to 278 MiB beside a heap of 256 MiB, and every later start ended in `OutOfMemoryError`.
- **Cause:** a start holds all entries since the last checkpoint on the heap, and nothing bounded those while a checkpoint waited for its flush. A load that stores what it logs fills the store's buffers, and those push back first.
- **Fix:** once the log is four checkpoint intervals past the last finished checkpoint, its `LogWriter` is backlogged. That is at most a third of the heap. The node then takes no entries and leads nothing, as with a slow log, and catches up afterwards.
- **Cost:** one more comparison for each append. If the flushes of three members hang, their group stops writing at that point.
- **Test:** `HungFlushTest`, in which the log reached 32 MiB beside a heap of 48.

## Logs that are too long already

The bound did not cover `landfall dev`, nor a log from an earlier build or a larger heap.

- **Fix:** `dev` applies and saves its log in pieces as it reads. A node cannot, since only later records show what is committed. So once its replay takes half of the heap, it keeps only the places of committed entries, and `LongReplay` reads those again in pieces.
- **Cost:** such a start reads the log once more for each group. While its flush hangs, the log of `dev` grows until the disk is full.
- **Limits:** the places take 16 bytes an entry, and uncommitted entries stay on the heap. If those alone are too much, the node stops in words. A member whose state is lost too was [mended later](long-log-set-aside-in-part.md).
- **Tests:** `HungFlushTest.logsThatAreFarLongerThanTheHeapAreReplayedInPieces` and `SoloGroupsTest.aLongLogIsAppliedAsItIsRead`.
