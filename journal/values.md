# Where a value is stored

A value of over 48 bytes used to live only in the collection's history, and its key's row held the revision. That was tuned to
traffic which never reads a document back. Bookings that also read a stored record committed 5,600 a second where the headline held
30,000, and a page of 1,000 imported values could not be scanned in time: each key decoded a whole row of the history, which may be one
import of a megabyte. A retention needed a second way of storing, and a mover between the two.

Since this was written, [the history has stopped holding a second copy](values-once.md) of most values.

## Three candidates

[`ValueLoad`](experiments/values/ValueLoad.java) applies one node's share of Tidewell to real replicas on a real store, and then reads
through a new leader each time, so that no cache of ours answers. The files were in the page cache. Figures are for one booking on one replica.

| | Values in their rows | [Blob files](experiments/values/blob-files.patch) | [A pointer into the history](experiments/values/pointer-into-the-history.patch) |
| --- | --- | --- | --- |
| **Tidewell at 50,000 a second,** for 60 s; and for 100 s | | | |
| Reading an order, µs | 51; 100 | 64; 60 | 103; 117 |
| A page of 1,000 orders, ms | **1.7; 1.9** | 5.0; 5.1 | 54; 64 |
| CPU to save and flush, µs | 9.9; 10.5 | 11.8; 11.9 | **9.4; 9.9** |
| CPU to compact, µs | 3.8; 4.6 | 3.3; 4.1 | **2.9; 3.4** |
| Bytes written | 1,922; 1,998 | 1,804; 1,761 | **1,098; 1,157** |
| Bytes stored, with any merge that was under way | 1,655; 1,366 | 1,494; 1,506 | **808; 919** |
| **Orders of 20 KB at 3,000 a second,** for 60 s | | | |
| Reading an order, µs | 74 | 80 | 83 |
| A page of a megabyte, ms | 1.3 | 1.3 | 3.2 |
| CPU in all, µs | 153 | 133 | **80** |
| Bytes written | 60,440 | 41,300 | **21,254** |

The three ran side by side on a machine that was busy with other work, so the times of single reads are good only to a factor of two. An
earlier run, with the store's old options, read an order in 31, 31 and 65 µs. Here a commit has one order, which is the pointer's best case.

**Rows were chosen.** They scan fastest, read a key in one lookup, cost about a tenth more CPU than the cheapest, and are one mechanism: `LargeValues`, `Pruning` and the second
way of storing are gone, and pruning is one deleted range.

- **What it costs.** A booking takes 1,350 bytes on each replica in place of 900, and the store writes 70% more. Very large values are written
  three times and not once. A retention of changes takes the second copy away again.
- **Blob files** lose on ordinary values. Each blob has a 32-byte header and repeats its key, so they take the most room, and a scan makes
  one system call for each value. At 20 KB they win on compaction. They were not turned on for large values alone, because the figure leaves out
  what that needs: RocksDB gives back an overwritten blob's space only by rewriting live ones, and its tiered compaction never starts for
  that reason. `Reclaimer` does it for the history by compacting the whole table, which would be ruinous for the keys.
- **The pointer** is the old code. One with an offset would not decode its neighbours, but would still fetch and decompress 16 KiB
  for 200 bytes, and still need the mover. It was not built.

A leader still holds only the first 512 bytes of a row while a request waits, so that a request's memory follows from its number of keys.
The rest comes from the cache below when the answer leaves, or else from the store. If the key was overwritten meanwhile, the whole
read is made again from one moment of the store, so a busy writer cannot starve it.

## The leader's cache

A leader let go of a row once it was saved, so reading a lane again cost a RocksDB lookup on the loop: 15 to 25 µs with cold processor
caches, and 37 µs of each booking.

| Option | Why not, or why |
| --- | --- |
| Keep the leader's own objects in an LRU list | Six objects and about 400 bytes for a row of 50, and a million of them for the collector to copy and mark |
| RocksDB's row cache | It is keyed by file, so a lookup still asks every newer run's filter, and each compaction empties it |
| A cache in the store, filled by saves | Followers would fill it too, and the loops would share it through locks |
| **Encoded rows in two circular logs for each loop** | Chosen. Four arrays of a fixed size, a sixteenth of the heap in all. A term's rows have a scope of their own, so nothing is ever invalidated |

The first three were ruled out by argument, and not built. With the cache, lookups take 15 µs of a booking.
What is left is mostly the first read of a key, which no cache saves.

**A wrong start.** The first version never kept a row that RocksDB had in memory: such a lookup calls back at once, before the row was pinned,
and an unpinned row is not cached. Every test passed, since the test rig's lookups were never that quick. A profile showed each large
record being read twice. The rig now has both kinds.
