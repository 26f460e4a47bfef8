# `import` stopped at a key that its own expiry had created

**How it showed.** A tester of [the export of expiries](export-drops-staged-writes.md) gave a lane an expiry with an add, and a hold on that lane 0.15 s.
Every import into an empty cluster stopped at "already has the key". With the advised `--overwrite`, the lane had 8 of 10.

**Cause.** Keys that add when they expire were loaded last, so that their counters would be there. But a counter can be such a key too. The hold lapsed first, and its add created the lane.

**Fix.**

| Option | Verdict |
| --- | --- |
| Load counters before the keys that add to them | A cycle has no such order, and may not fit in one transaction |
| Add the exported value to a key that an expiry has created | Cannot tell that key from one that the cluster had before |
| Load every key without its expiry, and then set them all | Writes each reservation twice |
| **Do that only for keys that both add and are added to** | Built: `ExpiryOrder` |

The second put is made only if the key's last writer is the batch that loaded it, and it checks that revision. So it undoes no add, in the first run or a later one.
A key that was added to keeps no expiry, which is what an add does to any key.

**Cost.** `import` reads a file twice more if its keys add when they expire, and keeps their counters' names in memory. A counter that adds is written twice,
and has no expiry while an import that stopped between the two writes waits to be run again.

**Test.** `ImportExpiriesTest` has chains and a cycle. It stalls the last pass until the hold has lapsed, kills the import, and runs it again.
