# A failed fsync left a hole in the log

**How it showed.** An fsync failed on three or more nodes, which stopped and were started again. They confirmed more writes. After the next
power cut their logs were damaged, and those writes were gone.

**The cause.** When an fsync fails, Linux keeps the pages readable and marks them clean. The next start read that batch, synced a file that had
nothing to write, and began a new segment after it.

**The fix.** `LogScan` writes the last batch again before it syncs. Only that batch can be affected, since a node stops at the first failure.

**The other synced files** were read for the same fault.

| File | Why a failed sync does no harm |
| --- | --- |
| A new segment, `identity`, a `.rows` file, an export | It gets its name only after its sync, and the next attempt writes it anew |
| RocksDB's tables | The manifest names one only after its sync |
| RocksDB's manifest | Every start writes a new one. `RocksStoreTest.everyStartWritesANewManifest` holds later versions to that |
| Folders | Every start syncs the data folder and the log's. Their parent was synced only *after* `identity` had its name, and so never if the node stopped in between. It is now synced before |

**The test.** `SharedLogFaultsTest.whatWasReportedDurableSurvivesCrashesPowerCutsAndDiskFailures`, now that `SimulatedDisk` does as Linux does. It fails without the fix.
The kernel's behaviour is modelled, and was not seen on a failing device.

**The cost.** One write at each start, usually of a few kilobytes and at most about 8 MiB.

**A second reading.** By reading: a second failure during the rewrite, a batch that was partly evicted, a failed sync of a spare or of a new segment, and a read-only scan. None loses a confirmed block. The parent folder's
sync now has a test, `IdentityTest.anIdentityGetsItsNameOnlyOnceItsFolderIsDurable`, which fails with the old order.
