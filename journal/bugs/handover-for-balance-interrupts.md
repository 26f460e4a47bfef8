# A handover for balance interrupted a submit

**How we knew.** `SmallHeapTest.anImportCanBeHandedToTheAsynchronousClientAllAtOnce` failed once on a saturated machine: one of 100 plain submits was lost as `INTERRUPTED` while a node handed seven groups to their homes. The manual says that such a handover cuts nothing off.

**Three causes.** We do not know which of them that run met. `HandoverForBalanceTest` gives `INTERRUPTED` for each of the first two without its fix.

| Cause | Fix |
| --- | --- |
| A successor asks for votes only once its own is on disk. If that took over a second, the leader had given up and begun new transactions, and was then deposed | A leader that gives up after it has told its successor stands for election itself. The word to the successor holds only in the old term |
| A transaction that had waited 2 s for a silent collection did not count as fragile, so that a stopping node need not wait for it | It puts off a handover for balance, which then holds nothing back. A forced one still ignores it |
| A submit that waited for its ID's record, or for room, when the handover began was begun afterwards. Its parts were staged and its BEGIN never logged | The coordinator begins nothing during a handover (`HandingOverTest`) |

The third was found by reading. Two simulated scenes did not turn it into a loss: a resend that comes before the staged parts ask the ledger hides it.

**Not chosen.** A deadline in the word to the successor needs clocks that agree, and would not cover its slow sync. Holding submits back until the successor stands would stop the shard for as long as that disk hangs.

**What it costs.** One election of a round trip and two syncs after each handover that fails. And a shard stays away from its home while transactions keep waiting for a collection that has no majority.
