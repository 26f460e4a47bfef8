# Storage

At the target load each node puts about 200,000 small random keys and 25 MB of history a second, and looks up 25,000
keys that mostly do not exist. Five nodes may share a disk of 300 MB/s with the Raft log. So the aims were few bytes
written, little CPU, and nothing queued in front of the log's fsync.

## Measured

A throwaway program drove `RocksStore` as fast as it would go: 300 groups, 160 batches each, every batch with 167 keys
(40 random bytes, values of 45), one incompressible history row of 20 KB and one state row. That is 8 million keys and
960 MB of history: 40 s at the target. Then came 500,000 lookups of absent keys, 25 at a time. One run each, on a busy
32-core machine, so differences under about 15% mean nothing. The first line ran three times, at 35.4 to 37.7 s of CPU
and 18 to 25 µs a lookup. "Written" leaves out what was still in memory at the end.

| Options | Wall (s) | CPU (s) | Written (MB) | Lookup CPU (µs) |
| --- | --- | --- | --- | --- |
| First guess: blob files, tiered keys, 128 MiB buffers, 2 write threads, a `get` for each lookup | 21.8 | 36.9 | 1,673 | 18.4 |
| No blob files; lookups by `multiGetAsList` | 23.1 | 36.3 | 2,434 | 12.6 |
| Levelled keys; no filter on the write buffer | 18.7 | 35.6 | 2,261 | 21.6 |
| LZ4 | 19.0 | 35.6 | 1,670 | 21.9 |
| 32 MiB buffers | 16.3 | 40.9 | 2,441 | 21.5 |
| 1 write thread | 23.6 | 33.7 | 1,630 | 18.1 |
| 4 write threads; lookups by `multiGetByteBuffers` | 13.6 | 35.5 | 1,678 | 22.0 |
| Unordered writes; filters not partitioned | 11.6 | 33.1 | 1,679 | 13.8 |
| Each batch's keys arrive sorted | 19.9 | 29.9 | 1,676 | 18.6 |
| Sorted, with an insert hint and unordered writes | 12.4 | 24.5 | 1,479 | 11.6 |
| **Chosen:** the first guess with 4 write threads; `keyMayExist`, then `get` | 15.8 | 35.3 | 1,680 | 15.5 |

The process peaked at 680 MB. So the target load should cost a node about 0.9 of a core for writes, most of it
inserting into the write buffer, and 0.4 for lookups. The run was too short to show what tiered compaction costs later.

## Choices

- **Blob files and tiered compaction** each spare 600 to 750 MB of rewriting, even in so short a run. LZ4 gained nothing
  on these random rows, and was not tried on real ones.
- **Four write threads.** Two were no faster than one: RocksDB runs writers side by side only when several are waiting.
- **Not `multiGetAsList`, though it is faster.** It returns null for a corrupt row, as for an absent one, so a damaged
  disk would make a used ID look new. `aCorruptRowIsNeverTakenForAnAbsentOne` fails with it.
- **Partitioned filters, though whole ones looked faster.** Filters grow by 900 MB an hour at the target. Once they pass
  the cache, a miss should cost 4 KB and not megabytes.
- **Not unordered writes, yet.** With them a snapshot can see half a batch, unless it is taken on the group's own write
  thread. With sorted batches and a hint they are the next thing to try: a third less CPU.
- **`strict_bytes_per_sync` of 1 MiB** keeps a flush from filling the disk's queue. Its effect on fsync was not measured.
- **A slow scrub** reads every row at start and then daily, at 8 MB/s at most. Without it, damage to rows that nobody
  reads would be found only when they were needed, perhaps on several members.

## Since then

Blob files were never compacted, so a copy left its old history behind. [Ageing](ageing.md) says how that space is now given back.
