# A budget of packets

## The problem

Every node wrote to every peer once a beat. So five 8-core machines sent 12,000 packets a second each, and thirty sent 26,000 to 42,000 even when nearly idle.
A round trip between them rose from 2 ms to between 8 and 15, and the median booking from 44 ms to 85. A longer beat saved packets and cost more waiting (106 ms), because it also delays idle links and each return from an fsync.

## The rule

A link with *m* messages a second and a gap *g* costs 1/*g* writes and *mg*/2 of waiting. The least total wait for so many writes has *g* go by 1/√*m*.
If all links are always busy, that gives each the share √*m* / Σ√*m* of the budget. `PacketBudget` scales those gaps by a number from 0 to 1, which follows the writes that were really made in the last 25 ms.

| Option | Verdict |
| --- | --- |
| Solve for the gaps from each link's rate | Needs a list of all links and sessions, and a model of arrivals that the beat makes wrong. Not built |
| Raise one price until the budget is met | Hundreds of thin sessions can never meet it, so Raft's links would end at 20 ms too. Not built |
| **Feedback, capped at each link's share** | In made-up time, 4 to 100 links at 12,000 and 200,000 messages a second come within a tenth of the budget (`PacketBudgetTest`) |

Three things are never held, each for a reason found by reading and not by a failure:

- **Probes.** A thin link may have a gap of 20 ms beside others of 1, and its peer would be accused of being late.
- **A session's only open call.** A caller that waits for each answer would settle at one call a gap, and save no packet for each call.
- **64 KiB,** which fills a packet anyway.

A Raft batch counts as one message for each 128 bytes. That is a guess at its rows, which spares the append path a count.

## Results

The machines have 8 cores, lie in three zones 2 ms apart, and tunnel their network on those cores. One run of 30,000 bookings a second switched variants every 3 s ([patch](experiments/speed/switching-timers.patch)).
Each figure is one spell's median, in ms. Steal drifted between 0.6 and 2.6 cores a machine, which moves the median more than most variants do.

| Writes a second | Five machines | Thirty |
| --- | --- | --- |
| No budget | 41, 32, 35, 49 | 50, 43 |
| **9,000** | 50, 32, 33, 49 | 44, 53 |
| About 5,000 | | 55, 61 |
| With no beat: 5,400 | 31, 65, 28 | |
| 9,000 | 34, 40, 25, 46 | |
| 14,400 | 34, 51, 37 | |
| 22,500 | 29, 46, 42 | |

**By itself the budget showed no gain in waiting, at either size.** A model had promised 88 to 54 ms on thirty. That run's median was 47, against 85 on another day, but it also had [shared connections](shared-connection.md), [no beat](beat-when-busy.md) and fewer watermarks, and did as well with no budget.
Half the budget was worse. It stays as the bound on packets now that the beat no longer is one. That it pays at 200,000 a second has not been shown: that run was overloaded for other reasons.

On one machine, with budgets small enough to bind:

| Nodes | Budget | Writes a second | Note |
| --- | --- | --- | --- |
| 5 | 400 | 487 | 1,294 frames. About 160 probes a second are never held |
| 10 | 640 | 723, 683 | Thin links were at the longest gap |

## The default

It was first 1,000 for each core and 1,000 more. The model then gave 100 two-core machines a median of 106 ms with that, and 54 with none: a full machine's turns grow by themselves, and gaps only add to them. So it is 5,000 and 500 for each core. No small machines were measured.

On loopback it is eight times that. At 5,000 bookings a second on 32 cores, a budget of 16,000 had medians of 5.3, 5.1 and 5.0 ms on 7.4 cores, and 64,000 had 4.5, 4.7 and 3.9 on 8.8.

## Not kept

**Two followers' rows ride on other packets.** With batches for two of four peers waiting for other traffic, one machine sent 122,000 segments a second in place of 161,000 at 5,000 bookings a second, and 135,000 in place of 159,000 at 12,000.
The median did not move (4.8, 4.4, 4.1 against 4.5, 4.7, 3.9), and p99 was 48, 56, 7 against 10, 36, 7: a round then needs two particular followers. Where the budget binds, it would only hand those writes to other links. It is in the patch above.

**Gaps in place of a crowded machine's long beat.** Ten nodes on five cores, 300 bookings a second, one run each:

| | p50 | p99 | CPU-ms a booking |
| --- | --- | --- | --- |
| **A beat of 14 ms,** as `host up` sets | 111 | 147 | 5.8 |
| A beat of 3 ms, and 640 writes | 95 | 190 | 8.0 |
| The usual beat, and 640 writes | 76 | 222 | 10.2 |

Such a machine runs out of CPU first, so `host up` keeps its beat.

## Small machines

**The problem.** Twenty-five machines of 2 cores [carried 30,000 a second only with a budget of 2,000](where-the-time-goes.md#pushing-to-the-limit), which cost a light load 50 ms. On faster hosts, [one run at each rate](experiments/speed/switching-waits.patch) switched budgets every 2 s.
Each figure is the median of four to six spells at 30,000, and of one to three at 6,000. Steal was under 0.1 cores.

| Budget | 30,000: p50, p99 | Busy cores | Shortage | 6,000: p50, p99 | Busy cores |
| --- | --- | --- | --- | --- | --- |
| 6,000 | 60, 309 | 1.35 | 0.46 | 39, 147 | 1.42 |
| 4,000 | **54, 134** | 1.21 | 0.28 | **48, 73** | 1.17 |
| 2,800 | 68, 126 | 1.13 | 0.20 | 68, 155 | 1.08 |
| 2,000 | 87, 145 | 1.06 | 0.09 | 90, 194 | 0.99 |
| 2,800, and 3,000 for a client | 72, 133 | 1.11 | | 74, 147 | 1.07 |
| That, with gaps that end on multiples of 2 ms | 74, 155 | 1.06 | | 72, 100 | 0.97 |
| That, with a beat of 2 ms | 93, 168 | 0.97 | | 86, 274 | 0.94 |

**The rate of bookings hardly changes the load, and the packets do.** So the best budget was the same at both rates, and twice that of the slower hosts. It depends on the machine.

| What the budget might follow | Verdict |
| --- | --- |
| The rate of messages | It says nothing of the machine's speed. An overload also lowers it, which would raise the budget and feed the overload |
| Nothing: a fixed 1,400 for each core | It would wait 15 ms longer on these hosts, and perhaps not carry the load on the slow ones |
| **The shortage of cores,** which the beat already follows | Fewer packets lower it, so it settles. It also sees the compilers and the store |

Gaps grow in step with the shortage, until the budget is 1,000 writes for each core. For two cores that is 6,000 / (1 + 2 × shortage), which by the table settles at about 4,000 here. Stolen time counts as used, so the slow hosts' figures give about 2,200. Eight cores go only from 9,000 to 8,000.

Two smaller changes came with it:

- **A Raft batch counts as one message.** Counted by its bytes, a link within a cell got five times the writes of another. A round then took 6 ms, while a PEND and its answer took 21, since a booking waits for the slowest of its parts. By arithmetic the best ratio is a little over two, which is what plain counts give, and the gaps then cost a sixth less.
- **Long gaps end on a coarser grid,** of an eighth to a quarter of the gap. Several links then share one waking of the node and of the tunnel. By the table, that saves 0.05 to 0.1 of a core.

## Unequal small machines

That rule was timed on hosts of which about a third were half as fast as the others, and **25 machines carried only 16,000 to 22,000 of 30,000 a second** in the first minute. The samples showed a hole in it:

| In one run | Packets sent a second | Cores outside the node | Idle |
| --- | --- | --- | --- |
| A fast machine | 6,500 | 0.5 | 0.9 |
| A slow one | 1,600 to 2,000 | 0.6 | 0.02 |

The slow machine had cut its own packets by two thirds, and its tunnel was no less busy. Its fast peers had cores to spare, and so sent to it at their whole budgets.

| Option | Verdict |
| --- | --- |
| Write no more often than the peer does | It needs no new message, but a peer that has little to say looks like one that is short of cores |
| The peer tells its gap | A full node's turns are so long that it stays under its budget, and has no gap just when it most needs one |
| The peer tells its budget | A node that was given a large one for its many links would be held to those of the others |
| **The peer tells how far its shortage has stretched its gaps** | A link takes the greater stretch of its two ends, and a write counts that many times against the budget. So a light load is still not held |

That message rides on a write, ten times a second at most, and is believed for half a second. Machines of ten cores or more, and nodes on loopback, never send it.

**It cannot be enough.** With a fixed budget of 2,000 on all 25, the slowest machines were still full, and the cluster carried 19,000. They spent 0.6 of a core on packets, 0.4 on compiling for the whole minute, 0.65 on their loop and API, and lost 0.2 to the host, while they led as much as machines with a core to spare.
