# A drain waited for dead nodes, in silence

**How it showed.** One of three zones was gone. `drain 2 --force` printed nothing, and never returned. Nor did `drain` return for a retired node that was cut off from its peers.

**The cause.** The groups wanted another node of the dead zone, or were already on their way to one. Such nodes are never given up, since that looks like an outage.
The command printed only what the drained node said of itself, and waited without limit for it to drop its groups.

**The fix.** `Swaps.passOverTheSilent` sends a group that holds up a drain to a node that answers, in any cell. It makes the spread worse only if the drain was forced,
which the catalog now records. `DrainWatch` says what is left and what it waits for, and gives a retired node 20 s without progress.

**Tests.** `DrainTest` and `DrainWatchTest`.

**Cost.** A group may be copied twice, if the silent node returns. A stalled `drain` asks every node for its status each 10 s.

**A second reading.** A drain still waited for ever for a node whose [heap was full](many-collections.md), even with `--force`, and so did the groups of a dead node.
A lone node in a third zone is wanted by every group, so it fills first. `Swaps.pastTheFull` now takes another node, on the same terms as for a silent one, and a drain that would leave its zone
too little room needs `--force`. Three tests in `HeapCapacityTest` failed before. Nodes that fell silent and returned at random kept no drain from ending once they all answered.
