# Shunning a busy node interrupted an import

**Found by** `SmallHeapTest`, now and then, and traced by a tester: on three crowded cores it failed in 14 of 22 runs, each time with plain submits lost as `INTERRUPTED`.

**Cause.** The node that led the one collection answered far later than its idle peers, and was shunned. It gave its ledger shards' transactions a second to be staged, and then handed the shards over.
Parts of 10,000 keys were waiting for up to 11 s. A node that was being drained did the same.

| Option | Verdict |
| --- | --- |
| Do not shun a node that is busy with its own work | A node that is short of CPU looks just as busy. And its other groups do gain by leaving |
| Pass the parts to the successor | It would be a second way to begin a transaction, beside the takeover's rules |
| Hold new submits back until all are staged | One transaction that waits for a hold would stop the shard for a minute |
| Wait only in a shard that commits under 16 entries a second | It passed the tests, but an import beside other traffic would still be cut off |
| **Hand over when that is harmless, and by force after a minute** | Chosen. A minute is the longest timeout by default, so it outlasts all that was admitted before. A node whose disk has stalled, or that is stopping, goes as before |

A drained leader whose successor stands late steps down, and does not stand again: with a faster disk it would win every time.

**Tests.** `HandoverForBalanceTest.aShunnedNodeKeepsAShard…` and `aDrainedNodeKeepsAShard…` fail without the fix. Two more require that each gives up in the end. `SmallHeapTest` is unchanged.

**Cost.** While a shard always has a transaction that takes over a second to stage, it stays for up to a minute. Its other callers have the slow node's delay, and every 3 s a try holds new submits back for a second.
What is half staged after that minute is still lost, and can be retried.

Ordinary bookings showed no cost. With one node 100 ms late for 10 s, at 300 a second on four cores, the p99 was 426 ms before and 429 after, and the longest wait 771 and 756 ms. That is one run of each.
In the torture `sick-nodes`, a node with syncs of 1 s led nothing after 5 s, and one that was 300 ms late after 10 s.
