# Repairs and named consumers

## The problem, and how we knew

A tester's booking service had 56 lines of its own and 190 of plumbing. Of those, 52 closed partials and 38 followed collections. The followers had no failover, no record of bad changes and no lag that an operator could see. Two copies did all the work twice,
one bad refund blocked the rest, and the one that the tester tried stopped after a restore. The manual's worker stopped at the first partial that was not settled.

## `repairs`

The ledger already lets one repair land, so the loop needs no lock and no saved cursor. What was missing was a way to tell partials apart, which [labels](labels.md) give, and a loop that one partial cannot stop.

| Option | Verdict |
| --- | --- |
| Poll the list of open partials | It stops at the first shard without a majority. The feed delays only that shard's own |
| One pool, with a pause for each failure | A failure can take a whole deadline. A hundred such partials on eight threads would keep a new one waiting for six minutes |
| A thread for each partial | It is what the manual shows for plain HTTP. An outage can leave thousands |
| **The feed, and two pools: first tries, and retries** | A new partial never waits for a retry. It can still wait for first tries that are slow |

A node could hand out the partials that are due, but only by keeping each worker's pauses. That is all that the loop has, so it stayed in the clients.

## Where a consumer's place lives

| Option | Verdict |
| --- | --- |
| In the directory | It cannot be part of a transaction, so it could not commit with the handler's writes |
| An internal key of the consumed collection | A batch that writes only there would have one part. But each save would be a change that wakes every consumer and fails checks of the whole collection, the token would need to write what it only reads, and a list would ask every collection |
| **An ordinary key in a collection of places** | Rights, backups, restores, exports and upgrades need no new code, and it works at cluster version 15. It costs each batch one more part, and each tenant one collection |

The node's side stands before the token's permissions, as that of [`transact`](transact-on-the-gateway.md) does. It filters, sizes the batches, decides who stands by, pauses, records failures and rescans. A client reads the place, calls the handler and puts the new place, in about 40 lines.

## Who works

| Option | Verdict |
| --- | --- |
| A lease that the owner renews | An idle consumer would write for ever, and a blocking handler would need a second thread to renew it |
| The newest copy claims the place, and the older one ends | No standby. Two copies under a supervisor would restart each other for ever |
| A standby claims the place after 10 s without progress | A handler that takes 15 s would be fenced by each copy in turn, and nothing would ever commit |
| **No claim: the copy whose batch commits is the owner** | The first commit wins, so one always gets on. A handler that is slower than 10 s runs in each copy |

For the same reason a failure is written to the place only once for each change: a broken copy must not keep making a good one's batch stale.

## A change that fails

Setting a change aside after some tries would keep the consumer moving. But ten minutes without the payment service would then set every refund aside. Only the handler can tell a bad change from a bad moment, so a throw waits and `giveUp` passes on.
A batch that fails says nothing of which change was the cause, so the node goes back to one at a time.

## After a restore

A restore keeps keys and their revisions, and no changes. So a place is true of the restored keys, and its next changes are gone. Going on from the present would lose the outbox's waiting entries in silence.
A rescan gives the keys whose revisions lie between the place and the present. That misses deletes, so it is an operator's order and not automatic.

## Lag

A change has no time, and a place's own time is wrong both ways: it is old after an idle night, and new while a busy consumer is an hour behind. The outcome of the next change's transaction has the true time, so a list looks that up. Only the directory's five members do so when they are scraped.

## Wrong guesses

- **A second rescan could simply begin again.** Writing the simulator's load showed that a short retention overtakes a rescan too, and that its keys would then be given twice. The place now remembers how far each earlier one got.
- **A page could be ten times the batch.** With one change in fifty under the prefix, a batch of two then never grew, since its page held no more. A page is now twice what the last one passed.
- **A place could be JSON, for people to read.** Any writer of that collection can put anything there, and the library's JSON parser expands a number such as `1e99999999` digit by digit. It is a protobuf message.

## How it is checked

`ConsumerLoad` runs beside the other side loads in the simulator and the torture, with three copies that crash, fail and give up. `ConsumersTest` scripts the times. `WorkersConformanceTest` runs both loops in every client and over plain HTTP, while nodes are killed.
**No rate has been measured.** One consumer commits at most 100 changes in each batch, which takes a read of the place, a page, another read and one round.

## A tester's trial

A tester who had not built this wrote a booking service in Python from the manual, with holds, confirmation, refunds, repairs and two consumers. It took 49 lines, with a third consumer that counted. About 15 were plumbing: turning an outcome into a reply, naming the steps and starting the workers.

These held on five secured processes with convoys, in one run each:

- Three copies of three consumers ran while copies and nodes were killed and paused. One consumer applied 3,723 changes once each and in order, and each of 789 refunds was paid once. Each of 1,252 replays gave the first invoice's number.
- Three workers repaired six partials once each, beside ten that always threw. A partial that was given up was repaired by the next worker.
- After a drop, a restore, an import and a retention, a consumer stopped with an error, and a rescan gave exactly the keys that it had missed. An idle consumer, and one with a rare prefix, outlived a retention of 10 s.
- Another tenant's token got no label, context, result or actor from lookups, replays, lists or the filtered stream. No node's log had any. All five fields came through a restore and an import, and an erasure took closed partials' contexts from the stream too.
- Beside nodes of version 15, a label was refused in words. `consume` ended when its client moved to such a node, and went on from its place after the upgrade.

No wrong answer was found. The Python client stored the `repr` of an error as a consumer's reason, which for a refused call had the node's whole answer in it. It now stores the error's words.
"One always gets on" holds only for a handler that ends within the client's deadline. A slower one is stuck, with an error that blames the nodes. The manual now says so.

Not tried: the Java and Node.js loops, the console in a browser, network partitions, and a repair while nodes fail.

## Slow handlers, and repairs that hang

A handler that outlasted the deadline ran again with the same deadline, for ever. Now a batch has the deadline plus the time that the last one took. That needs no setting, grows until it is enough, and falls back after one quick batch.
No deadline at all would have been simpler, but a batch that waits for a dead collection would then never be shown as stuck.

Eight repairs that hung filled a pool. A thread cannot be taken back from an application's function, so a repair now gives up its place in the pool after 2 s, and goes on. In an outage, each pool then has about 120 calls open at the default deadline, where it had 8.

A rescan has no changes to count, so a stuck one was listed as 0 behind. The list now adds one page of the keys that are left.
