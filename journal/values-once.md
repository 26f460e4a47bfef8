# Storing a value once

A Tidewell booking took 1,350 bytes on each replica, so ten minutes at 30,000 a second needed 24 GB, and a merge up to 13 GB more. A run on machines
with 20 GB free stopped after 500 s. On one machine the five nodes also wrote more than its disk sustains, and the log's fsync then took 15 ms or more.

A booking writes 5.8 rows: its outcome, 2.8 documents and 2 counters. Its documents are 368 random bytes, and were stored twice. Its 32-character ID was stored
about twelve times: in each document's key, as each row's writer, and in each commit.

## The options

These were worked out from the rows' layout, and only the last was built.

| Option | Bytes | Why not, or why |
| --- | --- | --- |
| Shorter IDs alone | 1,140 | Too large |
| Compress the keys' blocks | over 1,200 | It finds an ID that is repeated in a row, but costs CPU in every merge and every read |
| [Keys point into the history](values.md) | 800 to 900 | Every read of a key takes two lookups, a scan one for each key, and a retention needs a mover |
| Every version is a row of its own, under its key and revision | 770 | A lookup becomes a seek through every run, and merges carry old versions for ever |
| Every overwrite moves the old value into the history | 770 | Each update costs each replica a read |
| The leader logs the old value with the overwrite | 770 | No replica reads. But deleting a thousand values of a megabyte would be one entry |
| **The history leaves out a key's first value, and its first overwrite moves it there** | 770 | Chosen |

Reading or scanning keys is as before: the whole value is in the row. A key that is rewritten often is as before too, after its first overwrite. The leader has the row anyway,
so it notes in the commit which puts create a key and which displace a first value, and replicas look nothing up for any other write.

**It is a trade, and Tidewell is on its good side,** since it never changes a document. The first overwrite of a value costs each replica a read, and reading old changes costs a lookup for
each first value. [Reads](#reads) has both. A stream that has caught up is answered from memory, as before.

The store makes the copies before the overwrite, as writes of their own. One delete can displace a megabyte, so they could not wait in one batch. A copy that a crash
leaves without its overwrite is harmless, and is made again.

An ID that is hexadecimal or a UUID is stored in half the bytes, and one that is part of the key in two.

**Merges** needed room for a second copy of all the keys, because tiered compaction sometimes merges everything. The keys are now in four column families, by group, which are merged
one after another. The write buffers used to fill between two checkpoints, so each checkpoint made two runs. They now share a larger limit.

## What it gave

[`ValueLoad`](experiments/values/ValueLoad.java) applied 18 million bookings to one replica's store, at 90,000 a second on a memory file system. The two builds ran side by side, once, on a busy machine.

| For one booking on one replica | Before | After |
| --- | --- | --- |
| Bytes stored at the end, with any merge that was under way | 1,752 | **777** |
| Bytes at the largest of the samples taken before that | 1,732 | 814 |
| Bytes written by flushes and merges | 2,825 | 1,794 |
| µs of CPU to save, to flush and to merge | 5.6, 4.5, 8.0 | 5.2, 3.0, 6.4 |

So ten minutes at the peak need about 15 GB, and the log up to 1.5 GB more. The store's CPU fell by a fifth, which is 18 µs of a booking's 600 on five nodes.
On real nodes at 30,000 a second that is lost in the spread: three alternating runs had 0.62, 0.51 and 0.53 ms before, and 0.49, 0.58 and 0.53 after, five of them on hosts that took 2 to 7 cores.
Flushing fell from 32 to 38 µs to 27 to 32, and saving stayed at about 52.

**The store cannot give a third of the CPU.** Saving, flushing, merging, lookups and applying were 27% of a node in all. Two thirds of a save are RocksDB's skip list, at 1 µs a row, and the larger buffer
makes that a little slower. Huge pages for it changed nothing. Followers could skip their keys only by owing that work when they are elected, and few of Tidewell's rows are overwritten soon enough to be saved by waiting.

In a run of 32 s the five nodes' disk still writes 15 to 17 KB for a booking, where it wrote 15 to 19. Under 4 KB of that is the store's. The log writes its first gigabyte twice, as zeros and then as entries.

## Reads

`journal/experiments/reads/run.sh 800000 2`: 800,000 records of 1 KB in random order, heaps of 1 GiB, and each kind of read as fast as it is served, for 2 s. Another client sends 1,000 small transactions a second
throughout. Each cell has the range of three alternating runs on one 32-core machine, whose host took up to 7 cores. Every value was right.

| | Thousands of values a second: before | After | Small transactions' p99 in ms, after |
| --- | --- | --- | --- |
| No reads | | | 10 to 18 |
| 20,000 cached keys, 256 at a time | 56 to 66 | 46 to 74 | 18 to 36 |
| Any key | 47 to 49 | 35 to 53 | 20 to 44 |
| Any key, with the page cache dropped five times a second | 44 to 56 | 45 to 66 | 20 to 37 |
| Values of 100 KB, 32 at a time | 6.5 to 8.3 | 5.6 to 9.7 | 20 to 29 |
| Scans of 500, 16 at a time | 551 to 636 | 603 to 796 | 19 to 31 |
| **Old changes,** 500 values to a page | 965 to 1,085 | **458 to 525** | 19 to 22 |
| **The same, cold** | 577 to 617 | **303 to 310** | 14 to 16 |
| **First overwrites,** 256 at a time | 16 to 20 | **12 to 13** | 43 to 49, and 23 to 32 before |
| 400 streams that have caught up | all 20 | all 20 | 12 to 44 |

No kind of read made small transactions queue for long. The single reads are bound by their window, and not by the nodes. The virtual disk is probably served from its host's memory,
so a slower disk would cost old changes more than half. Scaling with the number of cores was not measured.

## What the collector copies

G1 paused for 25 to 35 ms, and copied 70 to 90 MB. We took that to be the unsaved writes, and **that was wrong.** They now wait in buffers that are used again, a save allocates nothing for
a row, a leader's receipts are numbers in arrays, and a replica keeps no finished part until its next save. Three alternating runs at 30,000 a second:

| | Allocated for a booking | Survivors, in regions of 4 MB | Pauses' medians, ms | p99 | CPU ms | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 102 to 106 KB | 16 to 17 | 40; 32; 28 | 102; 62; 57 | 0.62; 0.59; 0.61 | 1.2; 0.0; 0.1 |
| After | 73 to 76 KB | 12 to 13 | 40; 31; 32 | 161; 85; 57 | 0.62; 0.61; 0.63 | 2.8; 0.1; 0.5 |

Pauses came less often, and were no shorter. Arrays of 16 KB are copied at the speed of memory, and the cost is in small objects and references. A histogram of the whole heap, garbage included, taken
just after each of two young collections, showed them:

| Survived one collection | Objects |
| --- | --- |
| The log's index: a million references to 46,000 blocks, all copied again by the next collection | 60,000 |
| The log's entries on the heap | 160,000 |
| Leaders' unsaved rows, and requests in flight | about 100,000 |

The index grows with the time between pauses, so allocating less had made it worse. Packing it took the collector's CPU from 3.0 to 1.8 µs for a booking. The first two have since been cut.
A leader still keeps about eleven objects for each row until it is saved. Keeping it encoded would halve that, but a provisional revision lives in the same object, so it was left.
