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
Saves now wait in [write buffers of our own](write-buffers.md), and more runs are merged at once.

## The second pass

[Values moved into their rows](values.md), which more than doubled what compaction rewrites, just as the aim became 50,000 bookings a second with five
replicas on one machine. These are profiles of five real nodes, in µs for a booking over all five, at 20,000 to 25,000 a second and in the first
minute. The machine was busy, and each is one run.

| | Before | After |
| --- | --- | --- |
| Lookups, on the loop and off it | 40 | 20 |
| Saving: rows out of the history, sorting, inserting | 55 | 45, before the hint below |
| Flushing | 17 | 17, with half as many bytes again |

The rest was measured with [`ValueLoad`](experiments/values/ValueLoad.java), in µs for a booking on **one** replica, each pair side by side.

**Saving** went from 8.9 to 7.1.

- Sorting with a comparator was a fifth of it. Sorting numbers that hold four bytes of each key, and encoding the batch once at its exact size, gave 7.8.
- **The insert hint had hardly ever been in effect.** RocksDB honours the one in the write options only while several threads write at once, so
  each sorted key was searched for from the top of the skip list. The column family's own hint gave 7.1.
- Without the write buffer's filter, all replicas together save 4 µs, and leaders pay 12 more when bookings read. It stays, at half the size.

**Compaction.** These ran for 4 million bookings with buffers of 8 MiB, which makes about as many flushes as half an hour at full size.

| Merging | CPU | Bytes written | A lane's lookup |
| --- | --- | --- | --- |
| From four runs, and by force past eight, as before | 14.8 | 4,393 | 9 |
| Exactly eight runs | 9.3 | 3,263 | 13 |
| **From eight runs, and by force past 24** | 10.3 | 3,508 | 10 |

Merging exactly eight is cheapest, and would gain more with age. But flushes differ in size, and small runs were left stranded behind
large ones, where no merge reached them. **Compaction is the part that grows:** about 20 µs a booking over five replicas in the first two minutes,
and 50 averaged over half an hour. Its profile is flat, at about 0.6 µs for each row that it passes.

**The limit on background writes** was 96 MiB/s. By those figures 30,000 bookings a second now need more than that, so writes would have stalled
after some minutes, and large values at once. It now follows the incoming rate, which also replaced the special case for copies.

**Considered, and not built.**

| Idea | Why not |
| --- | --- |
| Followers store no keys, and build them when elected | Takeover would take as long as the backlog is |
| Followers save once for each flush | At 50,000 a second the buffer fills every 2.4 s, so they nearly do |
| A vector as the write buffer | Every lookup would sort it, and every node leads some groups |
| Writing sorted files and ingesting them | It saves the insert, 3 µs a replica. But an ingested file that overlaps the buffer forces a flush, and the tables must stay at one moment |
| Compressing the keys' blocks | The benchmark's values are random, so it could show only the cost. It is worth trying on real documents |
| Fewer rows | A booking has 5.8: its outcome, and the keys that it wrote |

**Reads.** A stream's page used to force a save, a snapshot and an iterator, as often as every 10 ms for each collection. A reader who has nearly
caught up is now answered from the unsaved commits. Lookups that need the disk go in batches of eight to two threads for each core, where they
went in one batch to two threads, and a batch that has read 256 KiB moves to other threads. Scans have a thread for each core. A scan still forces a save.

**The key filters** had an eighth of the heap, never forgot a key, and were dropped for good when that was spent: after two to four hours. No
bounded memory can rule out random keys for ever, but about 2 bytes a key is a thousandth of what the keys take on disk. So they moved off the heap, with
an eighth of the machine; are refilled when they have grown eightfold, which forgets what was pruned; and overfill rather than vanish.
RocksDB's own filters are now cached in pieces of 8 KiB and not 64, since each miss reads one. None of this was run at such an age.

Two mistakes were caught by the test that churns many times a filter's budget through it:

- Closing a shared `Arena` *interrupts* a thread that is reading it, besides throwing. On a loop that would have closed the next file it touched.
- The first rule refilled a filter when its count of keys had doubled. A saturated filter takes every key for known, so its count stands still.

### The shippers' workload is not yet carried

`tools/measure.sh --workload shippers --rate 30000 --warmup 20 --ramp 10`, for 55 or 50 s, on one 32-core EPYC. Each pair of rows ran
alternately. Every answer was right, and **eleven runs of twelve missed a p99 of 100 ms by far**. All twelve shed bookings.

| | Committed/s | p50 | p99 | Thousands shed | CPU ms |
| --- | --- | --- | --- | --- | --- |
| `737dd9d` | 24,344; 28,173; 28,314 | 78; 100; 29 | never; 7,340; never | 199; 8; 197 | 0.59; 0.64; 0.65 |
| With [every stored key looked up off the loop](experiments/values/lookups-off-the-loop.patch) | 29,092; 29,981; 26,985 | 78; 22; 61 | 5,739; 91; never | 196; 168; 105 | 0.65; 0.67; 0.64 |
| `1fb6383` | 22,962; 28,599; 25,047 | 151; 63; 107 | never | 284; 210; 146 | 0.53; 0.60; 0.62 |
| With [slower background writes](experiments/values/slower-background-writes.patch) | 29,358; 26,049; 25,399 | 115; 68; 85 | never | 94; 163; 107 | 0.58; 0.62; 0.63 |

Neither patch made a difference beyond the spread, and neither was kept. The host took up to 3.5 cores in the first run of each row. The last
six runs were sampled each second:

- Calm seconds have a p99 of 60 to 150 ms, with 21 cores busy. A spell of several hundred then often grows into 5 to 10 s of refusing and shedding.
- **Some spells are the disk's.** The five nodes write 300 to 700 MB/s to it, and at times its flushes take 5 to 28 ms in place of under 1. That
  came in every run, once for the eight seconds after the load. Halving the least rate did not end it, so the guess that compaction's bandwidth
  causes it is not confirmed.
- **Others are not.** They came with flushes under 1 ms. Leaders were moved for load 6 to 17 times in a run, and a new leader has neither
  cached rows nor a filter. Whether that starts them was not examined.
- RocksDB stalled writes only during the load, and the longest collection took 77 ms. Four in five existing keys that a leader did not hold came from its cache.

### The cause is the disk

The same arguments for 44 s, after [values were stored once](values-once.md), with the folders on the disk and on a memory file system in turn. Every answer was right.

| | Committed/s | p50 | p99 | Shed | Steal |
| --- | --- | --- | --- | --- | --- |
| On the disk | 24,090; 27,585; 30,100 | 139; 30; 38 | never; 3,678; 5,100 | 191,333; 0; 63 | 0.6; 0.1; 0.1 |
| In memory | 29,974; 30,003; 30,021 | 28; 28; 22 | 73; 134; 58 | 0; 0; 0 | 0.6; 0.8; 0.0 |

So it is neither contention nor CPU. This disk takes 2 GB/s for a burst of about 15 GB, and then 450 to 650 MB/s. Loading the shippers on five replicas uses up the burst. The five nodes then want
about that much, and more when they all merge their first eight runs at the same time. The log's writes wait behind the rest.

**The target is still missed on one disk.** The least rate for background writes, 96 MiB/s, comes to 480 for five nodes, where they need about 250 on average. Halving it did not help when they needed 400, and may now. It would
also slow the flush that a copy or a new collection waits for, and was not tried again.
