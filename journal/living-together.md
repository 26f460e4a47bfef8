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
The cluster sends at most 8,000 in five seconds whatever its load, or 8 from each loop if that is more. The directory keeps half a minute of them, and a cluster of one cell takes none.

| Search | Verdict |
| --- | --- |
| Connected components | One booking in ten crosses, so all is one |
| Label propagation | On paper it stops too early: an orders collection and its invoices always come together |
| Modularity | Splits a single marketplace, since one community scores zero |
| **Join each set with its strongest neighbour until two in three of its transactions stay inside** | **Chosen.** It asks the very question that matters, and the sets at least halve in each round |

`CommunitiesTest` finds every collection's marketplace in 30,000 samples, for 1, 2 and 10 of 300 collections and for 100 of 30. The search is skipped unless a near name has used a collection that is in no gathering.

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
