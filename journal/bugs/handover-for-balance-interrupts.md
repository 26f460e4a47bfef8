# A handover for balance interrupted a submit

**Found by** a tester of the tests that fail by chance. With `leaders --prefer` and a pause of 2 s of the preferred node, or a collection that was silent for 2 s, plain submits were lost as `INTERRUPTED`.
The manual says that such a handover cuts nothing off. `SmallHeapTest` had failed so once, just after a start.

| Cause | Fix | Test that fails without it |
| --- | --- | --- |
| A successor that took over a second to stand deposed a leader that had given up and begun new transactions | A leader that gives up after it has told its successor stands for election itself. The word to the successor holds only in the old term | `HandoverForBalanceTest.aSuccessorThatStandsLate…` |
| A transaction that had waited 2 s for a silent collection did not count as fragile, so that a stopping node need not wait for it | It puts off a handover that can be put off, which then holds nothing back. A forced one still ignores it | `…aTransactionThatWaitsForASilentCollection…` |
| A submit that waited for its ID's record, or for room, was begun during the handover | The coordinator begins nothing during a handover | `HandingOverTest` |

The third was found by reading, and has not been seen to lose a transaction. Our first test of it passed without the fix too: it looked at a list that its rig empties.
The loss's words now say that the coordinator "failed or was replaced".

**Not chosen.** A deadline in the word to the successor needs clocks that agree, and would not cover its slow sync. Holding submits back until the successor stands would stop the shard for as long as that disk hangs.
A draft only stepped down, which leaves the group without a leader for a timeout. It also counted every waiting transaction as fragile, so each try held a shard's submits back for a second beside a dead collection.

**Cost.** One election of a round trip and two syncs after each handover that fails. And a shard stays away from its home while transactions keep waiting for a collection that has no majority.
