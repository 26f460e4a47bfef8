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
