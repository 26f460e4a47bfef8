# Where the time goes at full size

**The questions,** which one machine cannot answer, since its packets are free and its five nodes share one disk and one pool of cores.
On five machines, and on 25 and 100 small ones, how far is a booking's wait from the least that the hardware allows, with two rounds and with a convoy? Are the machines busy, late or waiting? And at what rate does each shape stop holding?

## Method

Virtual machines (AMD EPYC) in three zones, with fsync and without TLS. Their network is tunnelled on their own cores, and their hosts have other tenants. Three 6-core generators ran the benchmark's Tidewell in 300 collections, with `--hops`.
Every run was checked to its end, with the replicas of one collection in thirty, and no answer was wrong. Each figure is **one run,** so a difference of a third means nothing. Waits are in ms, and CPU and steal in cores.

`tools/machine_time.py` samples each machine's kernel and node beside the load. A booking has no phase that all machines finish, so *half, 90% and last* rank the machines by their mean. Of five, the 90% is the last.
The bare round trip is a TCP handshake with another zone, during the load. The sampler's own CPU counts as sending. Legs are means around the median of the traced bookings, which are the last few thousand.

**The limit** is what a booking needs on the same links and disks if nothing computes or queues. It reads once and submits once, which is two round trips with the client.
A convoy adds one round trip and one fsync. Two rounds add four round trips and two fsyncs. The limit of the slowest 1% is taken as the limit plus one round trip at its own p99.

## The first table: 30,000 a second, at `ad052168`

| | Five of 8 cores, two rounds | Five of 8 cores, a convoy | 25 of 2 cores, at 6,000 | 25 of 2 cores, at 30,000 |
| --- | --- | --- | --- | --- |
| **Typical booking; its limit** | **52; 17** | **23; 7.7** | **89; 25** | **2,314; 20.** Only 17,300 a second committed |
| **Slowest 1%; its limit** | **227; 28** | **104; 16** | **866; 50** | Never served; 44 |
| Bare round trip: median, p99 | 2.3, 11 | 2.0, 8.7 | 3.7, 25 | 2.8, 24 |
| Leg: four crossings with the client | 9.3 | 8.4 | 20 | 31, with its queue |
| Leg: waiting for a loop or for credits | 2.2 | 0.9 | 4.8 | 399 |
| Leg: four messages between leaders | 15 | | 29 | 76 |
| Leg: deciding, rounds and fsync | 20 | 9.7 | 34 | 70 |
| A submit on each machine: half, 90%, last | 36, 39, 39 | 11.5, on one | 82, 135, 177 | 133, 174, **1,173** |
| A round | 8.0, 8.8, 8.8 | 7.7, on one | 11, 21, 30 | 13, 26, 29 |
| An fsync | 1.8, 2.6, 2.6 | 1.6, 6.2, 6.2 | 1.5, 2.9, 5.6 | 1.7, 5.0, 5.6 |
| Computing, on the middle machine | 2.3 | 0.9; the leader 4.0 | 0.63 | 0.75 |
| Sending: the tunnel and the kernel | 1.1 | 0.65; at most 0.9 | 0.69 | 0.65 |
| Taken by the host: half, last | 0.75, 1.1 | 0.4, 3.5 | 0.28, 1.05 | 0.21, 1.11 |
| Idle | 4.2 | 6.1 | 0.34 | 0.30 |
| The busiest loop's thread runs, on the middle machine | 63% | The leader's 66% | 29% | 39% |
| The disk has a write under way | 75% | 67% | 52% | 43% |
| For a booking: µs in the nodes, and outside | 385, 179 | 255, 117 | 2,590, 2,742 | 899, 801 |
| For a booking: packets | 1.3 | 0.5 | 21 | 5.8 |
| **The machines are mostly** | Waiting for each other | Waiting, but for the leader | Busy with packets | Full |
| **The last ones were last for** | Steal, and a loop with more groups | Steal on a follower, which a round does not need | Steal | Steal |

**Five machines are three times from the limit either way, and six to eight times in the slowest 1%.** They have half their cores idle. A round takes 7.7 ms where the link and the disk need 3.6, and a crossing takes 2 to 3.7 where the link needs 1.
That is time in gaps, in turns and behind the fsync in progress. The convoy wins by having half the crossings. Its leader's loops cost 95 µs a booking, so an 8-core leader is not far from full.

Those two runs were the second pair. In the first, one machine lost 4 to 5 cores and others up to 3, and that machine was then replaced:

- Two rounds shed 81,000 bookings, with a median of 377.
- The convoy held medians of 20 to 45 for 45 s. **Then the planner took its leader for full and spread it, and the median rose to 6.5 s.** A loop that runs free looks 90% busy at half of what it can do.

## Pushing to the limit

| Machines | Traffic | Carried, a second | What gave |
| --- | --- | --- | --- |
| 5 of 8 cores, two rounds | A ramp to 90,000, in 600 collections | About 49,000 | Calls waited for credits at one node, with 2.7 cores idle on the middle machine |
| 15 of 8 cores, two rounds | Five marketplaces, at 150,000 | 92,000 and 95,000 | **One leader.** In the second run the middle machine's submits took 78 ms, and the last one's 969 |
| 25 of 2 cores | 30,000 | 17,300 and 21,800 | All cores. A loop ran for 36% of the time, and waited for a core for 41% |

**A wrong guess: that the credits starve a cluster whose hosts are noisy.** In each of those runs bookings waited at the door while no loop ran for over two thirds of the time, and a pool aims at only 30 ms over its best time.
[A patch](experiments/speed/larger-delay-target.patch) raised that target, in the same sittings:

| Target | 25 of 2 cores: carried; starved | 15 of 8 cores: carried; starved |
| --- | --- | --- |
| 30 ms | 21,800; 210 | 95,500; 1,629 |
| 100 ms | | 89,800; 8,048 |
| 200 ms | 20,400; 41,304 | |

More credits only lengthened the queue inside, where popular keys then starved. The door was reporting a bottleneck, and not making one. We had read a thread's running time as its load, and left out its waits for a core.

**Small machines are full of packets.** The tunnel takes 110 µs or more for each. On 25 of 2 cores:

| | 6,000 a second: p50, p99 | 30,000: carried; p50 |
| --- | --- | --- |
| The default, 6,000 writes a second | **69, 202** | 21,800; 948 |
| `--packet-budget 2000` | 117, 258 | **29,500; 195** |
| That, with `--beat 5` and a linger of 8 ms | | 28,900; 214 |
| Ten leading nodes, each with one role | 78, 274 | 18,300; 2,464, with a budget of 2,000 |

So the smaller budget carries the peak, and costs 50 ms at a fifth of it. A budget that falls with the load would have both. A loop's busy share cannot steer it: that was 0.34 to 0.46 at 6,000 with the large budget, and 0.34 to 0.52 at 30,000 with the small one.
The rate of messages might, and was not tried. With the small budget, the worst spell of both runs came when all nodes flushed their first write buffers together, which took 0.2 to 0.4 cores from machines that had 0.5 idle.

## The second table: convoys by default, at `65a4e47d`

That is after [the ceiling](convoy-ceiling.md), [the takeover](convoy-failover.md) and [gatherings](living-together.md). The hosts were busier and further apart than for the first table, so the two do not compare builds.

| | Five of 8 cores, 30,000 a second: 22 calm seconds | 15 of 8 cores, five gathered marketplaces, 15,000 a second (`930fccdd`) |
| --- | --- | --- |
| **Typical booking; its limit** | **21 to 44 in each second; 15** | **20; 9.3** |
| **Slowest 1%; its limit** | **32 to 81; 32.** Over the whole run **6,357,** with 596 shed | **82; 23** |
| Bare round trip: median, p99 | 4.2, 17 | 2.8, 14 |
| A round on each machine: half, 90%, last | 11.8, on one | 6.1, 7.6, 11.8 |
| An fsync | 2.8, 5.4, 5.4 | 0.8, 1.4, 2.0 |
| Computing, on the middle machine; on a leader | 0.95; 4.4 | 0.63; up to 3.4 |
| Sending; taken by the host; idle | 1.0; 1.2; 4.2 | 0.95; 0.9; 4.9 |
| The disk has a write under way | 70% | 66% |
| **The machines are mostly** | Waiting, but for the leader | The same |
| **The last ones were last for** | More work: the leader | Steal, of 3.3 cores |

**A calm second is now about twice the limit. The bad seconds are the problem.**

- In second 46 of that run the leader fell behind. The planner moved the cell to the deputy 1.5 s later, and medians were 0.3 to 6 s for the eight seconds that were left. The first convoy run above failed in second 45, which is about when 1.2 million bookings have been written. We suspect the first flush of the write buffers, as on the small machines, and did not confirm it.
- In two more runs one machine lost 4.5 cores, and others up to 3.1. A ramp to 90,000 ended spread, and carried about 30,000. A run at 30,000 shed 197,890. It was meant to kill the leader, but its trigger never fired.
- Gathered, the five marketplaces carried 79,000 of 150,000 a second, which is less than they did spread, in another sitting.

## What stands in the way

**An 8-core leader has too little slack at 30,000 a second on shared hosts.** Its four loops take 100 µs a booking, its busiest runs for 71% of the time and waits for a core for up to 18%, and the tunnel takes a core. A flush or a neighbour then fills it.
Each remedy of the planner, a move or a spread, costs more seconds than the trouble did. The next steps are less work in the leader's loops, which is at twice [its limit](convoy-ceiling.md#where-the-time-goes), flushes that are spread over time, and a move that is cheap under a backlog.

Not run: 100 and 1,000 machines, since 25 do not carry the load; thirty large ones; an hour at the peak; and any fault on separate machines.

## The default against two rounds, on the same machines

**The question.** The tables above come from different hosts. On five shared 8-core machines at 30,000 a second, is the default worse than `--no-convoys` when the two take turns?

One sitting at `65a4e47d`, in turn, for 60 s of which 40 counted. Every answer was right.

| | p50 | p99 | Shed | Most steal |
| --- | --- | --- | --- | --- |
| `--no-convoys` | 63, 45, 45 | 263, 146, 168 | 316, 0, 23 | 3.3, 1.9, 1.6 |
| The default | 118, 31, 62 | **Never served,** 204, **never served** | **66,831,** 0, **34,727** | 1.6, 0.9, 2.1 |

**Yes, it is worse.** While the convoy holds, its median is about half of two rounds'. But in two runs of three it fell behind for about 18 s, from seconds 34 and 16, and two rounds never did. The second of those is too early for the first flush, so that is not the only trigger.
Neither way met a p99 of 100 on these hosts. The default stays for now, because any change of the planner needs all the seeds and fault tests again. The known issues say when to turn it off.
The smallest remedy may be not to gather a cell over several machines while its load would take over half of the leader.

## One machine, in turn with 0.2.0

Three runs each on 32 cores, at `465ac733`, with the commands in [the figures](earlier-figures.md#the-page-of-figures-at-9a171f4d). The host was busy.

| Rate | Build | p50 | p99 | Shed | Steal |
| --- | --- | --- | --- | --- | --- |
| 30,000 | `df18e467` | 27, 22, 41 | 82, 43, 152 | 0 | 2.3, 1.2, 5.1 |
| | New | 11, 8.2, 21 | 76, 61, 67 | 0 | 3.7, 0.8, 5.5 |
| 60,000 | `df18e467` | 31, 138, 28 | 101, never, 82 | 0, 171,607, 0 | 1.3, 4.4, 0.3 |
| | New | 19, 21, 14 | 68, 107, 88 | 0 | 0.3, 2.7, 0.5 |
| 100,000, in memory | New | Never, 1,550, 85 | Never | 957,602, 698,732, 328,306 | 7.5, 6.1, 0.1 |

**The [single runs](convoy-ceiling.md) of 6.3 and 32 at 60,000, and of 15 and 44 at 100,000, did not come back,** even in the runs with little steal. Those were of a trial build, before the waiting room, labels and early compiling were all in it.
Whether the code or the host made the difference is not known. Timing the two builds in turn would tell.

## Why an 8-core leader falls behind

**The questions,** for five 8-core machines and three generators, since one machine has neither a leader that is small nor a network that costs CPU.
When the default falls behind at 30,000 a second, is it the leader, or the planner's move or spread? Which policy is then no worse than two rounds, in turn on the same machines?
And with that policy, what do a killed leader and a lost zone cost at that rate, and is every answer still right?

One sitting, on hosts with an older EPYC than before. Waits are p50/p99. Every answer was right in every run.

**It is the leader, and the planner then makes it worse.** With moves and spreads switched off, one leader carried 21,000 to 25,000 a second, and another machine 26,000 to 39,000. The first's loops took 135 µs a booking.
The profile was as flat as on one machine. An overloaded leader is a third less efficient than one just below its ceiling, so a flush of two seconds can leave it behind for twenty.

| Tried, one run each | Result |
| --- | --- |
| Never move or spread | 23,000 a second carried, and 463,000 shed |
| That, with loops that are not pinned | 14,000 to 25,000. The loops wait for a core 30% of the time while two cores idle, since this kernel packs threads |
| Eight loops | Full at about 20,000 |
| Spread after 2 s at 75% full | The leader had already fallen behind. Three seconds of up to 335/766 |
| At 70% | The same, and then nine seconds of about 800/2,000, with a steal of 2 on two machines |
| At 60% | **No backlog.** One second of 68/220 |
| At 70%, with 12,000 offered | Never spread, at 10 to 25% full: 17/29 over the run |

So a spread is cheap before there is a backlog, and dear afterwards. A move to the deputy under a backlog was dearest, since the deputy then had ten seconds of grace.

**The rule that we chose.** Over several machines, a load above 3,000 a second for each loop is *heavy*. A heavy cell is spread once its leader has been over 55% full for two reports. It is not gathered again, nor handed to the deputy by choice, until the load is light.
That needs no memory of earlier tries, which a new leader of the directory would lose. A fixed limit alone would have taken convoys from fast machines that have room.

These took turns at 30,000 a second, for 55 s with a ramp of 10. The waits leave out the first 20 s, and the shed bookings do not.

| | p50 | p99 | Shed | Most steal on a server |
| --- | --- | --- | --- | --- |
| The old rule | 66, 62, 55 | 675, **never,** 171 | 5,917, **121,580,** 205 | 1.3, 2.1, 4.5 |
| The new rule | 66, 52, 65 | 194, 941, 470 | 558, 218, 253 | 1.3, 1.8, 3.1 |
| `--no-convoys` | 258, 73, 59 | 7,012, 620, 690 | 1,550, 143, 407 | 2.4, 1.7, 2.3 |

The new rule does as well as two rounds at this rate, because it *is* two rounds by then. Its spread still cost two to four seconds of up to 800/1,100 in some runs, where the old rule's cost 8 to 25 s of several thousand.
On quieter hosts `--no-convoys` had 49/106, and the new rule 51/126, with nothing shed.

**What it costs.** A good leader held 15/30 at 30,000 a second between its flushes, and the new rule gives that up at the first flush. At 15,000 a second three runs had 24/248, 24/918 and 43/116, with a steal of 0.6, 0.8 and 1.8.
All three ended spread, after a usual second of about 20/50. The second's spread came with a shunned leader. The old rule was not run at that rate.

### The third table, at 30,000 a second with the new rule

| | Half | Last |
| --- | --- | --- |
| **Typical booking; its limit** | **51; 17** | |
| **Slowest 1%; its limit** | **126; 24** | |
| Bare round trip: median, p99 | 2.2, 6.9 | 4.1, 13 |
| A submit; a round; an fsync | 39; 8.7; 1.8 | 41; 11; 3.1 |
| Computing; sending; taken by the host; idle | 2.9; 1.2; 0.2; 3.5 | 3.1; 1.3; 1.3; 3.6 |
| The disk has a write under way | 73% | 76% |

The cell is spread, so this is the first table's picture again: the machines mostly wait for each other, and the last one was last for steal.
**What stands in the way** is the leader's 90 to 135 µs a booking. At the prototype's 28 it would have room at 30,000 on every machine that we met. Getting there needs one thread that decides, which is a new design.

### Faults on separate machines

| Case, one run each | Result |
| --- | --- |
| 12,000 a second, and the leader is killed | Four seconds of about 1,000/1,500, and under 100 again after 6 s |
| Its successor is killed 21 s later, 6 s after the first has restarted | Six seconds of up to 4,000/5,200, until the run ended. 105 were shed |
| 30,000 a second with TLS, tokens and a following backup. A zone of two is cut off for 15 s, and later a machine loses power | Three machines do not carry that load, and five then work off the backlog while two catch up. **For 75 s the p99 was seconds, and 9% of the run was shed** |
| The same, on a build whose nodes [could crash](trained-nodes.md#a-cache-from-another-processor). Both nodes of a second zone did, just after the first had returned | 11% were shed |

Every answer of these runs agreed with the stored data, and both backups verified. The power cut and the backup were not among the questions when the sitting began.
An hour at the peak was not run: at 780 bytes a booking it needs 84 GB on each machine, and these have 32.
