# A hung node answered the roll call

**How it showed.** A tester killed two nodes of a cell and hung the disk of a third. New collections were [still put in that cell](bug-create-in-a-dead-cell.md), and could not be born.

**The cause.** A node answers the roll call by fetching the catalog, which needs no disk. The directory knew better only after three missed reports, and forgot with each term.

**The fix.** A node that has stalled names no run in its fetches, like one whose disk has yet to record its run. Such a fetch is no answer.

**The test.** `NewCollectionsTest.aStalledNodeDoesNotMakeUpACellsMajority`.

**The cost.** No message changed. With more than five nodes, no collection is created while no cell has three nodes that have not stalled.

**What is left.** For the 5 to 7 s before the node finds that it has stalled, it still answers. That is a known issue. To close it, each answer would have to wait for a write of the log.
