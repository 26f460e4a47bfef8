# A flush returned before its rows were on the disk

- **Found by:** a tester of the libraries, who read RocksDB's later history.
- **Symptom:** after a plain kill, a node started with "its manifest lacks flushed files" and lost its replicas. With slow fsyncs, killing all five hit 11 of 20 nodes, and 2 of 4 clusters did not serve again.
- **Cause:** in 11.8.1, an atomic flush pairs each column family with another one's buffer number when it waits. If one of RocksDB's own flushes is running, and some families have had no row since, the wait can end with that earlier flush.
  The checkpoint then trimmed the log past rows that were only in memory. RocksDB mends it in 11.12, which has no Java release yet.
- **Fix:** `Database.flush` writes a mark, and flushes until a read of the files alone finds it. Every `Store.flush` goes through it: checkpoints, received copies, the catalog, the split-brain guard, salvage and `landfall dev`.
- **Cost:** one more table file of about 1 KB for each flush, also when nothing else was written.
- **Test:** `DatabaseTest.aFlushThatBeginsDuringOneOfRocksDbsOwnKeepsTheRowsBetweenThem`. The pairing depends on addresses, so it tries each family, and one of the six failed.
- **What failed:** with the mark, `ScrubberTest`'s manifest was too short for its scene. The manifest holds each file's first and last key, and the mark had replaced a key of 2,000 bytes as the last.
