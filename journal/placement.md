# Placement

## The problem

The first version seated the founders in a row, cut the row into sets of five, and never moved a group except to
replace a node. It knew no machines. With unequal zones the end of the row was all one zone. A sixth node could not
join, because putting one more into the row shifts every later set.

## Cells

What batching needs is few *peers* for each node, and not few sets as such.

| Option | Peers of a node | Why not |
| --- | --- | --- |
| Cut the row again on every change | 4 | One join would move most groups. |
| Swap any member, fullest node to emptiest | grows to all | Twenty joins would leave everyone talking to everyone. |
| Only whole sets of five | 4 | The sixth to ninth node would stay idle. |
| **Cells: five nodes and a share of the rest** | 4 to 8 | Chosen. |

The first three were rejected on paper. A node's cell is in the catalog, so it changes only when its cell breaks or five
spare nodes can make a new one. Uneven zones make larger cells, since spread comes first.

Founders are sorted by zone and machine and dealt like cards, which spreads both evenly. Within a cell, five are picked
by the cheapest addition. That is exact, because machines lie within zones.

One trap: a single node with a mistyped third zone would be "needed" by every group of a large cluster. So a spread
counts only if there is one such set for every 25 nodes. For zones that broke a promise, and [it now holds only for machines](bugs/small-zone.md).

From `PlacementSchedulerTest`, which runs the real decisions against scripted reports:

| Case | Result |
| --- | --- |
| Formed with 5 to 31 nodes and 300 collections | no move |
| 1,000 nodes on 125 machines, 3,000 collections | 200 sets, 3 collections led by each node |
| 5 nodes to 6 | every swap goes to the new node |
| 5 nodes to 25 | ends in 5 sets |
| 1,000 nodes lose 6 machines, and so 780 members | 2,201 swaps. The surplus is the price of whole cells again; dead members go first |

## One member at a time, and no plan

The directory changes one member of a group, and waits for its leader's report. Each look starts afresh from the catalog
and the reports, so a new term loses nothing but patience. A group's leader adds the new voter before it drops the old.

Six voters can be three in one zone, for about two heartbeats. Removing first would leave four voters, which is worse,
and MicroRaft has no joint consensus. This is the one gap in "losing a zone leaves a majority".

A node sends one report every five seconds, whatever the cluster's size. The directory's leader hears them all, and its
look takes time in proportion to all groups. It is the one node whose work grows with the cluster.

## Giving up on a node

Retiring a silent node would make a mistake permanent. It becomes *absent* instead, and gets its share again if it
returns. A node that joins starts absent too, so one that never comes is given nothing. Nobody is given up on during what
looks like an outage. The clocks restart after one, or the last node back from a long outage would be replaced at once.

## Load

A group's load is the messages that its leader handles, which costs one increment. On paper a hot Tidewell collection
is a tenth of its node's load. So a threshold on totals that ignores noise would leave two of them together, and hot
collections have a rule of their own. Counts of leaders are evened only when a member is swapped anyway. Doing that
all the time would undo the moves for load whenever the load stopped.

## On real processes

One shared, busy machine, so the waits say little. Every answer was checked.

- **Tidewell at 500 a second for 380 s, 321 groups.** Five nodes made no move in the first minute. Two joined, and had
  their share after 446 swaps and about 55 s. A founder was drained of 233 groups in 15 s. Another was killed, and with
  `--replace-after 20` all groups had five voters again within 31 s. All 189,709 bookings committed, none was wrong, and
  p99 was 41 ms. The three worst seconds, with a p99 of up to 557 ms, began at about the kill. The groups were small, so
  this does not test the rate of copies.
- **The three hot collections on one node, 1,000 a second.** Two moves, 20 to 25 s in, and none in the next 80 s.
- **`torture --scenario resizing`**, 150 s: six joins, three drains and three deaths among 36 other faults. 123,131
  operations, and every promise kept. A second seed gave the same verdict on 122,358.

## In the simulator

It now joins, drains and abandons nodes, and most seeds give up on a node within seconds and move leaders for any load.
A drained node loses its power the moment that is said to be safe.

| Seeds | Failed | Why |
| --- | --- | --- |
| 10,000 | 3 | A removed member emptied its state before its log said so. After a crash it counted as a bad disk. |
| | 1 | A node that had held nothing was taken for a wiped one. See [bugs](bugs/README.md). |
| | 1 | The census asked a member that had just left. See [changed tests](test-changes.md). |
| 20,000, twice | 1 | The limit on faults beside a dead node was lifted early, and its first repair fell short. See the same. |
| 12,000 | 0 | 7,542 joins, 2,219 drains, 2,156 nodes given up on, 44,776 swaps and 11,127 moves for load. |

Each run began at seed 200000, so the last includes every seed that had failed.

A test on processes found one more: homes were evened for each kind alone, so with few groups a new node led nothing.

## Not done

- Nothing here has run on separate machines, at 30,000 a second, or with more than 11 real or simulated nodes moving.
- The directory's events are never compacted. Each swap adds a few dozen bytes to every node's catalog for good.
- Load is messages, not CPU, and shares are counts of groups, not bytes. Nodes are taken to be alike.
- Leaders are not spread by load over the machines that several cells share.
