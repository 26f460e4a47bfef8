# The log's index was not bounded by the heap

**How it showed.** By reading; no node was run out of memory. Each entry that the shared log keeps takes 16 bytes of heap. With entries of 150 bytes, a copy that pins
8 GiB needs 900 MB, and `--kept-log` takes any size. A node that ran out would do so again as it replayed that log.

**The cause.** Both limits were in bytes of disk, and neither followed the heap.

**The fix.** Each checkpoint works out from the entries' average size how much log the heap can index, and keeps no more for other members. That is 3 million entries
with a heap of 256 MiB, and 38 million with 3 GiB. A copy takes that for its limit too, so it speeds up in time.

**The test.** `LogIndexLimitTest`, which fails without the fix.

**The cost.** With small entries, a node keeps less than `--pinned-log` or a large `--kept-log` says, so a copy ignores `--copy-rate` sooner.

**A second reading.** By reading, the limit trims nothing that this node needs, since only what is kept for others gives way. But it stopped growing at a heap of 3 GiB, so beyond about 6 GB of
small entries neither `--pinned-log` nor more heap could save a copy that was outrun. It now follows the heap, up to 2³⁰ entries. `RaftSettingsTest` fails without that.
