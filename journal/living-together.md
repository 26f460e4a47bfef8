# Collections that are used together live together

## The problem, and how we knew

[Convoys](convoys.md) commit a booking in one round if one node leads all its collections and its ledger shard. Only a cluster of one cell was ever gathered.
With ten nodes or more, new collections are dealt round the cells, so a booking needs up to seven leaders. On ten local nodes, 3% of the bookings of three small marketplaces were fused, by chance.

The benchmark's `marketplaces` workload shows the case that placement can help: several Tidewells, with one booking in ten crossing to another.

## The obstacle is the name

A name's hash picks its shard, and that can never change: a lookup, a resend with other content and a resolve bring only the name, and must all reach the one log that knows it.
So with *K* marketplaces on *K* leaders, **no placement fuses more than one booking in *K*** if names are random. And gathering without fusing [is harmful](convoys.md#the-problem-and-how-we-know).

| Option | Verdict |
| --- | --- |
| Move all shards to the one busy community | Works with any names, but only for one. It puts a whole cluster's load and bytes on five machines, and a surge would have to wait for copies. Rejected on paper |
| A tag in the name picks the shard, as in Redis | One shard, and so one loop, for a marketplace. Ten tags in 60 shards collide more often than not, and a shard can live with only one. Rejected on paper |
| **The client draws names until one hashes to a shard of the collections' leader** | **Chosen.** No rule of names and no message to clients changes. The client already knows both leaders from its answers. A wrong guess costs a round |
| The shard logs BEGIN, and then hands the whole transaction to the collections' leader, which fuses its parts | Works with any names. But it is still two rounds in a row, with ten crossings in place of twelve. A joint would need a ticket and receipts for a successor's INQUIRE, and a cut's pause would have to wait for those in flight. Not built |

The price is that the application must take its names from the client. One that derives them from a caller's key gains nothing, and loses nothing.

**How does the directory know that names follow?** By statistics it cannot: on ten nodes a third of random names meet one of their collections' leaders by chance, and a community whose leaders have no shard shows none.
A flag in the request would have changed the API and the submit. So such a name's UUID ends in `fe`. That bears only on placement, and takes 8 of its 74 random bits.

## Learning

Each loop keeps a sample of the transactions that it begins: their collections, and whether the name is near. When the sample is full it is halved, by a hash of each one's number. Taking every *n*th would miss tenants that take turns.
The cluster sends at most 8,000 in five seconds whatever its load, or 8 from each loop if that is more. A cluster of one cell takes none.
The directory searches the last half minute of them, and gathers a community only if it was busy in six of the last seven stretches of 10 s.

| Search | Verdict |
| --- | --- |
| Connected components | One booking in ten crosses, so all is one |
| Label propagation | On paper it stops too early: an orders collection and its invoices always come together |
| Modularity | Splits a single marketplace, since one community scores zero |
| **Join each set with its strongest neighbour until two in three of its transactions stay inside** | **Chosen.** It asks the very question that matters, and the sets at least halve in each round |

`CommunitiesTest` finds every collection's marketplace in 30,000 samples, for 1, 2 and 10 of 300 collections and for 100 of 30. With 3,000 samples it joined two marketplaces of 300 in 11 tries of 30, and with 6,000 or more never. The search is skipped unless a near name has used a collection that is in no gathering.

## Placing

A *gathering* is a set of collections that is kept in one cell, with up to one of that cell's shards for each loop. Shards need no copy, since the names come to them.
It is recorded in its cell's `Lead` row, from before its first move. Otherwise a new term of the directory would even the cells out again before it had learnt anything.
Each gathering has an order of nodes and a `CellShape` of its own, so the deputy, the move of all groups at once and the pace are those of a gathered cell. No code of replication changed.

- **Two in a cell.** Thirty machines are six cells, and ten marketplaces in six convoys would put 60,000 a second on a leader. With two, each leader has a deputy that leads nothing.
- **A collection never changes gatherings.** One that two communities use alike would otherwise be copied to and fro by chance. Only a whole gathering is dissolved, at 40% fusable, where forming takes at least 53%.
- **An idle one stays,** or every night would undo it.
- **A leader's limit is a guess,** 13,000 a second for each loop but one, from 4.6 cores at 30,000 on five machines. If the leader is full all the same, `CellShape` spreads it. After three minutes of that it is dissolved, and not tried again until its rate is a fifth lower.

## Measured

Ten nodes with two loops each, as processes on a machine that others kept overloaded, so only the counts say much. Three marketplaces of 20 collections, 1,200 bookings a second with near names, one run, every answer right.

| Seconds | Fused | Median second, p50 |
| --- | --- | --- |
| Up to 70 | 3% | 13 to 55 ms |
| 70 to 85: 150 swaps of members, and the handovers | | One sampled second had 76, and a p99 of 426 |
| From 90 | **89.6%,** of the 90% that do not cross | 4 to 8 ms |

Messages between coordinators and collections fell to 1.4 a booking.

A second such run killed a gathering's leader with SIGKILL, and started it again 15 s later. Its deputy took all its groups and kept them, the fused share was about 89% before and after, and every answer was right.

### On fifteen machines

Five marketplaces of 300 collections with near names, on 8-core machines in three zones, with a steal of up to 4 cores. One run each, and every answer was right. The rows that are not gathered are from an earlier sitting.

| | Offered/s | Committed/s | p50 | p99 | Packets a booking | Messages between nodes | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Not gathered | 15,000 | all | 50 | 143 | 13.9 | 44.0 | 1.29 |
| Gathered, at `930fccdd` | 15,000 | all | **20** | **82** | 7.6 | 18.9 | 1.32 |
| Not gathered | 150,000 | 92,000 | 1,080 | never | | | |
| Gathered | 150,000 | **79,000** | 2,290 | never | | | |

The five were gathered after 180 s. The moves did not show in the p99 of single seconds, which was 100 to 320 before and during them.

**The aim of 30,000 a second for each marketplace is missed.** As the load rose, p99 passed 100 at about 9,000 a second for each, and the median passed 200 at about 16,000. Three leaders were then spread, and 13% of the bookings were fused.
A lone convoy on five such machines carried 30,000 with a p99 of about 100. Here a leader also follows a second convoy and has the bookings that cross, and those hold hot keys for two rounds. Which of these matters was not measured.

**The peak is lower than without gathering.** Five marketplaces on three cells give two cells 40% of the load each in place of 33%, which by arithmetic turns 92,000 into 77,000. A gathering that has to stay spread is dissolved only after three minutes, and this run was shorter.
So the planner's limit of 39,000 a second is too hopeful for such hosts. The next steps would be to learn that limit from the leaders' loops, and to refuse a placement that makes one cell much busier than the mean.

## What failed

**On fifteen real machines the first build gathered nothing in 200 s.** It counted a minute of weighings in the directory's memory. The hosts were busy, the directory's node was shunned again and again, and none of its terms lasted a minute of the load.
Neither the simulator nor the local run had changed that leader. Nodes now keep their samples and send them again to a new leader, and whether a community has lasted is read from the samples alone.
A tester found that the minute before *dissolving* one was still counted within a term, so with terms of 25 s it never ended. It is now read from the samples too.
A term must also see the reason at four weighings of its own: only a gathering's leader has samples of what fuses, so a term that lacks those sees a minute in vain.
The three minutes of being spread, the rate at which that happened, and the reason to move to a new cell are still kept within a term, and on such hosts may never take effect.

**Every report of a gathered cell made the directory look.** A look at 3,000 groups took 35 to 85 ms of CPU in a scripted cluster, on the loop that also follows a convoy. A gathering's load and steal now wait for the next weighing.

**A leader's share of the cell's other groups followed its sampled rate,** and the test of rest failed. It now has two values, with a gap between the rates at which it changes.

**Among the simulator's faults only 7 seeds of 60 formed a gathering.** Those seeds now book calmly first, and 33 of 60 did. Their names hash anywhere, so only about one commit in 90 is fused there. `LivingTogetherTest` has the fusing, with a killed leader, a backup and an upgrade.

## What a tester tried

One cluster of ten local nodes took 358,466 confirmed bookings, at 200 to 950 a second, from three marketplaces of six collections. Each wrote its name in two collections. Its client drew the near names itself, over HTTP.

- It was rolled from cluster version 15 under load. Then 80 s of plain names moved no member, and near names formed two gatherings in 59 s.
- Two nodes were killed during the moves, a collection of each gathering was dropped, and a gathering's leader was killed and replaced. The gatherings stayed. Two that had one preferred node shared it, and went on fusing.
- With the directory moved every 30 s, one whose names had become plain was dissolved within 95 s, and the others stayed.
- All ten were killed under load, exported, and imported into five. Every key of the remaining collections was right, as it had been before the export, and so were 299 sampled outcomes.

Backups were taken and verified. A restore, a drain, tokens, a retention and small disks were not tried on processes. `GatheringPlannerTest` has the limits of 35% and 45%.

## Small machines

The aim was Tidewell at 30,000 a second on 25 and 100 machines of two cores, with a p50 of 50 ms. **It is missed, and nothing here gained anything.**

Tidewell is one community, and a two-core leader could fuse only a fraction of it. So its bookings take two rounds, which is twelve crossings in a row. That left two ideas.

**One message for each leading node.** Not built. The messages that a loop's turn has for one node already share a frame, and frames share a write. On 25 machines at 30,000 a second a booking took 5.5 packets with the default budget and 2.0 with a third of it.
So [the budget](packet-budget.md) sets the packets, and the number of messages does not.

**Fewer leaders, so fewer links.** With all 25 leading, a node has 27 links. With one node in each cell for the shards and one for the collections, it has 12. We expected each crossing to fall from 7.5 ms to about 4.
One run each, in one sitting, on 25 machines in three zones whose network is tunnelled on the same cores:

| Who leads | Offered/s | Budget | Committed/s | p50 | p99 | Packets a booking | Mean PEND, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| All 25 | 6,000 | 6,000 | all | **69** | 202 | 23.7 | 7.5 |
| [Ten, by role](experiments/roles/one-and-one.patch) | 6,000 | 6,000 | all | 78 | 274 | 13.5 | 7.7 |
| All 25 | 6,000 | 2,000 | all | 117 | 258 | 10.9 | 15.1 |
| All 25 | 30,000 | 6,000 | 21,800 | 948 | never | 5.5 | 16.1 |
| All 25 | 30,000 | 2,000 | **29,500** | 195 | never | 2.0 | 16.3 |
| Ten, by role | 30,000 | 2,000 | 18,300 | 2,464 | never | 2.4 | 17.6 |

The guess was wrong. A leader with fewer links still spends its whole budget, and has more work, so its loop waited for a core 41% of the time.

A milder form lets all nodes lead, [two of a cell the shards and three the collections](experiments/roles/two-and-three.patch). It was tried only on 20 local nodes with a tenth of the budget, at 500 bookings a second on an overloaded host:

| Who leads | Frames a booking | Mean gap, ms | p50 |
| --- | --- | --- | --- |
| All, mixed | 54.7 | 14.5 | 107 |
| Two and three | 48.0 | 13.7 | 110 |
| One and one, two runs | 29.2, 28.8 | 7.4, 7.3 | 89, 90 |

So one host showed a gain for the narrow form that real machines did not, since its packets cost no CPU. Neither was kept. Clusters of 50 small nodes or more are still led by role as before, and that has not been measured against the alternative.

**What stands in the way.** Twelve crossings of 1.3 ms and two fsyncs of 1.5 make a limit of about 19 ms, and a p50 of 50 leaves under 4 ms for each crossing.
At 6,000 a second the median machine spent 0.62 cores in the node and 0.76 in the tunnel, and its host took 0.17. More packets would shorten the gaps and lengthen the wait for a core, and fewer do the opposite.
The ways left are fewer crossings, which atomic transactions have (eight), or a network that does not use the cores.
Keeping a hundred machines' groups on six cells was considered, and not built: at best it would make them as slow as twenty-five.
