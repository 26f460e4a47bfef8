# The catalog's history would have filled the heap

**How it showed.** A review asked what it costs that the directory's events are never dropped. Measured, each move of a group or of its leader kept 461 bytes of every node's heap for good,
and twice that on the directory's members. Nobody was charged for it. A node that is given up and returns moves each of its groups twice, so with 2,000 groups each such outage cost about 2 MB, or 4.
A small heap would have been full after some dozens of them, on all nodes at about the same time, and too small to start again.

**The cause.** A move's event repeats the group's name and birth, and every event was kept decoded. Each new leader of the directory also went through all of them.

**The fix.** Full stretches of 2,048 events are kept compressed, and unpacked one at a time. A million moves took 4 bytes each with 300 collections, and 27 with 20,000. The digests are the same as before, and nothing stored or sent has changed.
A member of the directory keeps a recent catalog, from which a term begins. A node that catches up saves 50,000 events in a write, and not all in one.

**Test.** `LongHistoryTest.aMillionMovesFitInASmallHeap`. The former code ran out of its 64 MiB.

**Cost.** Going through a million events took 1.4 to 2 s on a busy machine, where it took 0.3 to 0.7. A node does that a few times when it starts or first fetches the catalog.

**What is left.** The history still grows, and [the manual](../../docs/ageing.md#the-catalog) has the figures. Dropping old events was not tried. Recovery rests on the whole history: how often a group was placed on a node,
which nodes it has dropped, and where two histories part. A snapshot would need all of that in a new stored format.

**A sibling.** After 480 replacements by nodes that never started, a new node was busy for about a minute with its first catalog. `Departures` copied a list for each earlier swap at every swap, until a group settled.
It now keeps one list for a group. `FormerVotersTest.aLongHistoryInWhichAGroupNeverSettledIsSoonGoneThrough` timed out before.
