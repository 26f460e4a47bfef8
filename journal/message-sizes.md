# What bounds each message

The network drops a message of over 16 MiB, however often it is sent. [Receipts](bugs/dropped-bodies.md), [a commit's overtakings](bugs/entry-too-large.md) and
[the catalog](bugs/catalog-history-too-large.md) each outgrew that, and stopped something for good. So every message, entry, row and page was read once for its bound.
A *transaction* below is 1 MiB at most, by [the limits](../docs/reference/limits.md). *Full* is 1 MiB: nothing is added after that, so the last item comes on top.

| What | Its bound |
| --- | --- |
| `Submit`, `Pend`, `Recheck` | One transaction |
| `Stands`, `Verdict`, `Declined` | One transaction's dropped actions, a key for each of 64 parts, and 17 listed losses |
| `Read`, `TakeTurn`, `EndTurn` | 1 MiB of keys |
| `KeyStates` | 3 MiB, or the read is refused |
| `Page`, `Changes` | Full, and one value or commit. 10,000 items |
| `Partials`, `PartialFeed` | Full, and one outcome. 1,000 items, each with a note of 1 KiB |
| `Forget` | 250,000 tickets, about 2 MB. With more, the floor is lowered |
| `Events`, `SharedCatalog` | 5,000 events of under 3 KiB |
| `Report` | About 25 bytes for each of at most 20,257 groups |
| `Surveyed` | The same groups, for 32 nodes, in under 3 MB; 200 pending transactions, 3.3 MB; keys, 2.5 MB. The keys [had no bound](bugs/survey-too-large.md) |
| `OtherHistory`, `OtherCatalog` | The last million terms in which the directory changed something, 13 MB. They [had no bound](bugs/two-unbounded-messages.md) |
| Every other message of the protocol, and members' notes | A few numbers, and at most two IDs, three keys, a note, two addresses or a list of nodes |
| A log entry | Full, and one decision. A leader stops its node sooner than log more than 12 MiB |
| A collection's decision | One transaction or one watermark. Overtakings are spread over entries |
| A shard's decision | One outcome, with its name's row |
| The directory's decision | An event for each group, 4.5 MB, or for each of 10,000 nodes, 8.5 MB with the longest host names |
| Raft's requests, also from the log on disk | Full, and one entry. 512 entries |
| A batch for a link, and its acknowledgement | 256 KiB, and one entry. A row for each row of the batch |
| A relayed or detoured message | A few bytes more than what it carries |
| A page of a copy | 512 KiB, and one row |
| A key's row, a staged part's, a receipt with a body, an outcome's | One transaction |
| A row of changes | 16 KiB, and one commit |
| A collection's shared row of receipts | 4 MiB, and the shards' watermarks, which list 524,288 tickets in all, at most 8 MiB. Their sum [had no bound](bugs/two-unbounded-messages.md) |
| A collection's ages, a shard's horizon, an event's row | Numbers, one for each step of the retention, or one event |
| A hello | 1 MiB, of which 1,000 founders with the longest host names take 0.7 |

## The check

The simulated network fails a seed at any message that the real one would drop. The simulator's data is far too small to reach 16 MiB, so every fourth seed from 1,000 on runs with a limit of 4 KiB.
Entries, rows, pages and batches end at shares of the network's limit (`Sizes`, `Network.maxMessageBytes`), so they shrink with it, and those seeds cut them all the time. Their values are short, since a transaction's limit does not shrink.

Each also begins by revoking tokens until the catalog's history is longer than a message. `SimulationTest.nothingOutgrowsASmallMessage` runs 24 of them.

**Seen to fail.** With the catalog's pages taken out, all 24 failed, at a message of 4.2 KB or more. Before the history was lengthened, only one of them did.

**A false alarm.** Seed 56004400 failed at a page that held a row of changes of 3.7 KB. Such a row ended at 16 KiB whatever the limit was. It now shrinks as other rows do, which changes nothing at the real limit.

**Why 4 KiB.** With the usual values, one transaction passed it. With short ones, 60 seeds passed at 2 KiB, and at 1 KiB single entries and rows were too long.

**What it does not see.** The limits on a request, a read's answer, one watermark and a lineage do not shrink, and the simulator takes no survey. Whether it would see the other two bugs was not tried. `EntrySizeTest` and
`DroppedBodiesTest` have those at their real sizes.
