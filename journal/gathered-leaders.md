# Gathering leaders

**Replaced** by [one planner](leader-plan.md).

**The problem.** Every coordinator talks to every collection's leader. On thirty nearly idle machines the median was 85 ms, against about 40 on five, and half of a busy node's packets were between leaders, by a model.

## The design

Each cell puts its shards on as few nodes as lead 16,000 messages a second on their busiest loop, and its collections on others. Five machines at 30,000 bookings a second lead 28,000 on a loop, so a gathered node is less busy than those.

- **Why messages, and not CPU.** A light loop looks busy, since it takes smaller turns. So the loops' own time only says when to spread: at 60% for 1.5 s, which the node reports at once.
- **Shunning spreads the whole cell.** The gathered node is the only busy one, and may be shunned for that. Passing its load to one other node would get that one shunned too.
- **No flapping.** Gathering needs a minute, and each spreading doubles that. A load that rises for one minute in six is left spread from its third wave.
- **No new state in the catalog.** A new term of the directory reads from the homes whether a cell is gathered. Its first version then spread a cell in name only, and a scripted surge left one node with 2.7 times its share.

## Measured

| Where | Result |
| --- | --- |
| Scripted, 30 nodes, 30,000 a second | 15 nodes lead. A tenfold surge spreads them at the next look |
| Scripted, grown from 5 to 30 | 12 nodes lead, the busiest with 54,000 messages a second against 50,000 if formed at 30. At 200,000 a second it had 183,000 against 137,000, since 20 shards are coarse |
| 15 local nodes, 600 a second, one run | Frames between nodes fell from 76 a booking to 57. The 106 handovers took 2 s, with a p99 of 553 and 371 ms. The median was lost in the host's noise |
| The same at 2,000, short of CPU | They were spread at the end, after two seconds with a p99 of 1 to 2 s |
| 30 machines, 30,000 a second, one run | **The median went only from 46 to 44 ms.** Nodes were being shunned in turn, and 21 still coordinated, so a wholly gathered cluster has not been timed |

## What that showed to be wrong

**A handover kept other cells waiting.** The end of a term drops open requests, and a node that is no member learned of it only from silence. The former leader now tells its last four callers. In the simulator the longest read across a handover fell from 716 to 33 ms.

**New collections went to the nodes with fewest homes.** Gathered cells always have such nodes, so they got too many, and about 600 members were copied back in the middle of the next surge. The cell is now chosen by what it holds. Among the emptiest it is the one with least on that group's loop, shards included.
The shards' own first places cannot be mended, since every node works them out from how the cluster was formed.

**Equal loads are not equal.** Five machines lost three or four of their eight cores to other tenants. A node that is over 70% busy, and 15% busier than its cell, now counts as slower by a tenth at each weighing. This is checked only against a scripted node.

**A copy for heat** now waits two minutes, where it waited 20 s, and for a cell with time to spare.

## The catalog

A home's move repeated its whole group, about 70 bytes and a row. Up to 40 now share an event, at three bytes each: gathering 660 groups takes 20 events.
**Old events are still never dropped.** The digest of each prefix is what finds a forked directory, and old placements tell a node whether a removal on its disk is final. A snapshot would have to keep both.

## A hot collection

A group's number fixes its loop, and balancing by loop already moves the other leaders off a hot one. In a profile of that loop, no ledger work reached 2%. So groups did not get a way to change loops.

`--workload one-collection` at 50,000 a second, with five nodes and the generator on 11 shared cores, one run: it carried 49,000. Three sampled quiet seconds had a p99 of 39 to 63 ms, but the last 15 s had 1,596, and the cold start shed bookings. **So the target is not shown.**
In a second, overloaded run, the loop took 17 µs a part: 14% looking for keys in the store's memory, and the rest flat.
