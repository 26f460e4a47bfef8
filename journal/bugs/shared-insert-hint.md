# Pruning under load corrupted a store's write buffer

- **Symptom:** with a retention of changes at about 55,000 small transactions a second, a node restarted with `Corruption: two consecutive TryAgain in WriteBatch handler`,
  and salvaged its store. Callers waited 6 s. Two earlier runs each had one wait of 7 s, whose logs were not kept. We had put those down to a busy host. A profile that was taken for another reason showed `Salvage`.
- **Cause:** RocksDB keeps rows and deleted ranges in two skip lists. With `memtable_insert_hint_per_batch`, and several threads writing at once, it keeps one hint for both.
  So a range that follows a put in its batch can be linked into the list of rows. By the same reading, later rows can be linked into the other list, and be lost in silence. That was not seen.
  Pruning used to be a batch of its own. [The write buffers](../write-buffers.md) put it into one batch with the history's new rows, so no release has this fault.
- **Why no test saw it:** the simulator has no RocksDB, and the tests that mix the two kinds of change wrote from one thread.
- **Fix:** that option is off, and RocksDB inserts one batch at a time, so that the column family's own hint always applies. That hint is never used for a range.
- **Test:** `WriteBuffersTest.groupsThatPruneAndAppendTheirHistoriesAtOnceLoseNoRow` failed within a second, with `Unknown value type: 15`. Its first draft deleted the range before any put, and passed.
