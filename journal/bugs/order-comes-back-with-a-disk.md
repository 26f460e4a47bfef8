# An old order came back with one restored disk

**Who found it.** A tester who compared designs against former clusters, on real nodes, 3 of 3.

**How it showed.** An order named nodes 0 and 1, and node 2's disk was copied. A later order named 3 and 4, others took their groups, and a write was confirmed.
Nodes 2, 3 and 4 then started first, 2 from its copy. They served, missed the write, and called its ID `LOST`. Only one present replica was bad.

**Cause.** `RecoveryProbe.needsAnOrder` took closed members as proof that the operator had ruled out other nodes. But the closing is on disk, and comes back with it.

**Fix.** That clause is gone. The operator's word is kept only in memory, with the runs of the members that had answered, and lapses when any of those changes.
Before, an order that was still waiting for a fifth node also covered a disk that was emptied after it.

**Cost.** Until a named node returns or is replaced, each power cut needs `proceed-without --unlisted`. The names need not be repeated.

**Tests.** In `FormerClusterTest`: `anOrderDoesNotComeBackWithOneRestoredDisk`, `…WithThreeRestoredDisks` and `anOrderThatStillWaitsDoesNotCoverADiskThatIsLostAfterIt`.
