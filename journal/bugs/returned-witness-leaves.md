# A node that had caught up was no witness, and two restored disks lost a write

**How it showed.** A tester attacked [the fix for one unaware voter](one-unaware-voter.md) on real nodes. Nodes 0 and 3 lost power. Node 0 was taken out of its groups, but was not yet retired. Node 3 came back and caught up.
Nodes 4 and 3 were then drained and emptied. After a power cut the founders started first, 1 and 2 from backups. A read missed a confirmed write, and its ID became lost.

**The cause.** A node that catches up became a witness only by a new record, and a leader asks for one only while some *voter* lacks a change. Node 0 was no voter any more. So one of the three recorded witnesses left, as one of four may,
and then node 3 left, as no witness. Only two holders of the change stayed. The model had the same gap, and its usual two swaps do not reach it.

**The fix.** `Mover.notKept` counts such a node as a witness at once. So does `witnesses.pml`, but the model does not check that rule:
a search with three swaps was stopped after 240 million states, and had not found the bug without the rule either. The tester ran the scene again on real nodes, and the drain waited.

**Test.** `FormerClusterTest.itDoesSoAlsoOnceTheOtherHasLeftTheGroup` fails without it.

**Cost.** The second of those drains waits until the absent node is back, is retired, or has no lease, as it was meant to.
