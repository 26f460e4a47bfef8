# About 7,000 empty collections killed a cluster of small nodes

**How it showed.** One client created empty collections on five nodes with heaps of 256 MiB. At about 6,700 all five ran out of heap together. A restart did not help, and collections cannot be deleted.

**The cause.** A member takes about 29 KB whatever the heap, and the directory checked only the limit of 20,000.

**The fix.** Each node works out how many groups its heap holds, and says so in its reports. `Heaps` keeps those for the directory's leader.

- A creation is refused with 400 once a founder would pass four fifths of that. Full nodes and cells are passed over first.
- No move goes to a node that is full, so the groups of dead nodes cannot kill the living. The last fifth is for those: five nodes can always take the groups of a sixth.
- A drain that the other nodes cannot hold is refused, also with `--force`. A node that is full says so in its log.

**The tests.** `HeapCapacityTest`, and `FullHeapsTest` on simulated nodes.

**The cost.** Reports have one more field. A node with 256 MiB takes 2,048 groups, where about 6,000 would have fitted if nothing else ran. 20,000 on five nodes need 2 GiB each.

**What it does not cover.** Groups are not shuffled to make room, so with nearly every node full a move can wait although the sum of the heaps would do.

**A second reading.** With mixed heaps, a new leader of the directory took every node that had yet to report for the smallest, and so refused creations with 400 and a false figure.
A creation that seems not to fit now waits until each node has reported or is silent, which takes at most 15 s, and a drain is told to ask again. The refusal says when it rests on a guess about a dead node.
`HeapCapacityTest.aNewLeaderRefusesNothingForHeapsThatItHasYetToHearOf` failed before. What was left then is in [the next fix](smaller-heap.md).
