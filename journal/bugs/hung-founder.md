# A hung node answered the roll call

**How it showed.** A tester killed two nodes of a cell and hung the disk of a third. New collections were [still put in that cell](create-in-a-dead-cell.md), and could not be born.

**The cause.** A node answers the roll call by fetching the catalog, which needs no disk. The directory knew better only after three missed reports, and forgot with each term.

**The fix.** A node that has stalled names no run in its fetches, like one whose disk has yet to record its run. Such a fetch is no answer.

**The test.** `NewCollectionsTest.aStalledNodeDoesNotMakeUpACellsMajority`.

**The cost.** No message changed. With more than five nodes, no collection is created while no cell has three nodes that have not stalled.

## A disk that has only just hung

For the 5 to 7 s before the node found that it had stalled, it still answered, as the same tester foresaw.

**The fix.** A node that the directory reminds, as it does for a roll call, writes a few bytes to its log. Its fetches name no run until those are durable. If that takes over 50 ms, it fetches the news meanwhile, and again afterwards.

**The test.** `NewCollectionsTest.norDoesOneWhoseDiskHasOnlyJustHung`. In the simulator, 23 of 30 hangs of up to 7 s left a collection unborn before, and none does now.

**The cost.** No message changed. Each reminder costs a sync, and delays the news by that or by 50 ms. With every log at 100 ms, a creation among ten nodes takes 1.0 s instead of 0.9 s.
A disk that hangs after it has answered, or whose node happens to poll while the call is on its way, is like a founder that dies during the creation.
