# A retention of changes corrupted the store

- **Found by:** a tester of storage. A profile that was taken for another reason had also shown `Salvage` at work, in runs whose waits of 6 s had been put down to a busy host.
- **Symptom:** in a cluster that had ever pruned changes, fresh changes vanished from pages and streams with no error, and replicas differed. Nodes died of SIGSEGV, or restarted with `Corruption: two consecutive TryAgain in WriteBatch handler`.
- **Cause:** RocksDB keeps rows and deleted ranges in two skip lists. With `memtable_insert_hint_per_batch`, and several threads writing at once, it keeps one hint for both.
  So a range that follows a put in its batch can be linked into the list of rows, and later rows into the list of ranges, where they are lost and delete others.
  Pruning used to be a batch of its own. [The write buffers](../write-buffers.md) put it into one batch with the history's new rows. No other column family gets both in one batch.
- **Why no test saw it:** the simulator has no RocksDB, and the tests that mix the two kinds of change wrote from one thread.
- **Fix:** that option is off, and RocksDB inserts one batch at a time, so that the column family's own hint always applies. That hint is never used for a range.
- **Cost:** batches of different threads are no longer inserted side by side. That is behind the log, and no caller waits for it.
- **Test:** `WriteBuffersTest.groupsThatPruneAndAppendTheirHistoriesAtOnceLoseNoRow` failed within a second. Its first draft deleted the range before any put, and passed.
  `StoreModelTest` fails with the option too. It holds the write buffers, sorted batches, key filters, shared flushes and reverse scans to a plain model, under eight writers and kills, and found nothing else.
