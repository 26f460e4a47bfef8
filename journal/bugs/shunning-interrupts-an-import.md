# Shunning a busy node interrupted an import

**How we knew.** `SmallHeapTest.anImportOverHttpLosesNoTransaction` failed in a full run at `05a41d6d`: one of 60 plain submits was lost as `INTERRUPTED`. That run's logs were not kept.
The method alone passed three times on two busy cores. The whole class failed in the same way in one of two runs, since only nodes that have run for 5 s are accused.

**The cause,** from those logs. The node that led the one collection answered far later than its idle peers, and was shunned. So was the next, 6 s after it had taken that collection over.
A shunned node gave its ledger shards' transactions a second to be staged, and then handed the shards over. Parts of 10,000 keys were waiting for up to 7 s.

| Option | Verdict |
| --- | --- |
| Do not shun a node that is busy with its own work | A node that is short of CPU looks just as busy. And its other groups do gain by leaving |
| Never cut off for sickness | At peak, one transaction that waits for a hot key would keep thousands on the sick node for 3 s more |
| Pass the parts to the successor | It would be a second way to begin a transaction, beside the takeover's rules |
| **A quiet shard waits, for up to 30 s** | Chosen. One that commits 16 entries a second or more, or whose disk has stalled, goes as before |

`HandoverForBalanceTest.aShunnedNodeKeepsAQuietShardUntilItsTransactionIsStaged` fails without the fix. The test that found it is unchanged. Its class then passed six times running on the same two cores.

**What it costs.** While such a transaction lasts, its shard's other callers have the sick node's delay, and each try at a handover holds new submits back for up to a second.
