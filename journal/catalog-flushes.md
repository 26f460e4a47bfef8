# The catalog and the lease ride on the checkpoints

## The problem

A node keeps its copy of the catalog, and its lease, in its store, which has no log. To make either durable it flushed the whole store: each minute for the lease, and within 5 s of any move, even of a leader.
Nodes that were started together did that in the same second. At 6,000 bookings a second those seconds had a median of 22 to 55 ms, against about 17.

## Options

| Option | Verdict |
| --- | --- |
| A file or a small store of their own | Not built. It could be older, newer or more damaged than the state beside it. Those are new disk states for the code that decides whom to trust, and for `export` |
| RocksDB's own log, for those rows alone | Not built. A replayed write would hide a shortened manifest from `FlushRecord` |
| The shared log, as for the short lease | Not built. Each checkpoint would have to write the whole catalog again, or flush it anyway |
| **Write at once, and let a checkpoint's flush make it durable** | Chosen. No stored byte changes |

- Every renewal of the lease is written, and every flush counts as saving it. The node flushes for the lease only if nothing else has for a tenth of its length. A checkpoint comes every 256 MiB of log, so above about 8,000 bookings a second that is never.
- A leader's move asks for no flush. A node that has forgotten it learns it again.
- A member's move is still flushed within 5 s, and a lease within a minute, but each node has its own phase, from its ID.
- Revocations, births and the records that release witnesses are as prompt as before.

## Gain and cost

`CatalogFlushTest` counts the nodes of an idle simulated cluster that flush in one second: five before, and at most two now. The gain in waits has not been measured by itself.
An earlier trial that only left the lease's flush out had medians of 15 to 40 ms in those seconds, but a worse p99, because five write buffers then filled together. So the checkpoints must come before a buffer fills, or its limit must vary.

The cost is two small rows every few seconds, and a lease that an idle node flushes every 45 to 60 s in place of 60.

**Left.** Creating a collection, or any other order, still makes all nodes flush 200 ms later.
