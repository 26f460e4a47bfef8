# The two-round path on separate machines

On one machine packets are free, the five nodes share one disk, and no link has a delay. So one machine cannot say where a booking waits on separate ones, nor what a lost zone costs there.

Every sitting had virtual machines (AMD EPYC) in three zones, with fsync and a network that is tunnelled on their own cores. No answer was wrong in any run. Waits are p50/p99 in ms, and a figure is one run unless several are given.
**The hosts were quiet, and about twice as fast as those on which `3d387ffe` had collapsed.** Steal was under 0.02 cores on the large machines and under 0.3 on the small ones. But some machines were half as fast as others, with no steal to show it.

## The first sitting

**The questions,** for five machines of 8 cores and three generators.
At 30,000 bookings a second in two rounds, which code takes the loops' time, and which deliberate waits (the beat, the packet budget, the number of loops) make a typical booking take three times its limit?
When a zone of two is cut off and returns, what holds the rate down?

**A question that those runs raised.** Each had ten slow seconds, from 60 s after its nodes' start, whatever the rate. Is that the product or the machine?

**The question for 25 machines of 2 cores.** Which packet budget carries 30,000 a second there, and which is best at a fifth of that? One machine cannot tell, since its packets cost almost nothing.

| Run, at `a9e2ad10` without convoys | Result |
| --- | --- |
| 30,000 a second | 19/48, with 4.7 cores idle. All loops shared about one thread, which ran for 85% of the time |
| A zone cut off at 30,000 | 15 were shed. The groups went home 10 to 30 s after the return |
| The same at 60,000 | Five carried it at 29/50. After the return the rate stayed under 55,000 to the end, while the two idled |
| Ten variants of the waits, at 30,000 | All medians lay within 3 ms. At 55,000, [free loops](free-loops.md) gained 3 to 5 |
| 25 small machines, warm, at 30,000 | 60/309 with the default budget, 54/134 with 4,000 writes a second, 68/126 with 2,800 and 87/145 with 2,000 |

**The slow seconds were the machines'.** Bare TCP handshakes with one of them took 60 ms for 12 s, with no pause of a JVM and no slow fsync. We had guessed the store's flushes, and then a filter that doubles. Such spells spoil some later runs too.

## The second sitting

**The questions,** for the same two shapes, after the first changes to catching up, the loops, the packet budget and shunning.
When three machines are left, do pinned loops keep the other threads from idle cores? What does a machine that loses two cores cost?
Do 25 small machines now carry the peak from their ramp on, and are collections of an untouched heap what deposes their leaders?

- **Pinning is not the cause.** At 50,000 a second with a cut, unpinned loops shed 482,947 and pinned ones 278,400. One machine of half the speed had 6.3 cores busy where the others had 4.5, and led as much as they did.
- A machine that lost a quarter of each core cost little: 22/39 over the run.
- `shippers` at 40,000 a second, from a cold start with no ramp, had its whole rate from about the fourth second, and shed 3,627.
- The small machines committed 14,000 to 21,700 a second in five runs, and swung between 6,000 and 30,000 every 8 s, also with `--ignore-load`. Touching the heap first ended the long collections.

## The third sitting

**The questions,** for the same two shapes. Does the rate of 25 small machines still swing, now that an overload's excess stays in the client, and how much of their trouble is the optimising compiler?
What do a lost zone, and a second failure while a node catches up, now cost five large ones at 30,000 a second?

- The small machines committed 28,600 a second, and all of the load from second 31. Without the optimising compiler they kept up for 30 s, then swung, and ended at 20,100.
- A lost zone shed 141. With [six pinned loops](full-loops.md) it shed 1,254.
- A second failure, 4 s after a node's return, still stopped all commits for 4 s.

## Workloads that nobody tuned to

**The question.** Do 20 newly drawn workloads and `shippers` recover from a cold start near their ceiling, and hold most of it at three times the rate?
On one machine the benchmark takes the nodes' cores just when it overloads them, so it cannot tell. Seven clusters of five 4-core machines, each with one generator, take three workloads each.

**The question that followed.** Three of the first seven committed less in the overload than with `3d387ffe`. Which change lost that?

Only those seven were run, with seeds from 884200, no bursts and no training. A ramp found each ceiling, which is rough, since the nodes were warming up meanwhile. Each then started cold at 90% of it, and got three times that from second 25. These are thousands committed a second.

| Seed | Offered | `3d387ffe`: seconds 15 to 25; the overload | `3c2a5b09` |
| --- | --- | --- | --- |
| 884200 | 17.4 | 18.1; 28.2 | 14.3; 19.1 |
| 884201 | 7.5 | 6.8; 11.8 | 7.4; 11.5 |
| 884202 | 15.0, a guess | 13.7; 20.7 | 12.0; 14.9 |
| 884203 | 35.8 | 26.1; 23.3 | 34.5; 21.3 |
| 884204 | 79.9 | 73.9; 58.2 | 53.3; 66.9 |
| 884205 | 36.9 | 36.7; 43.2 | 31.6; 12.7 |
| 884206 | 16.7 | 10.7; 10.1 | 9.3; 10.5 |

The commits then took turns on new machines, with a ramp. These are the overload's thousands, on one or two clusters.

| Seed | `fc2f70c3` | With free loops, and probes on their own thread | With [the longer aim of the credits](credit-bound.md) | With a short aim for rivals, and no free loops under 8 cores |
| --- | --- | --- | --- | --- |
| 884205 | 32, 45 | 33, 37 | 16, 23 | 31, 38 |
| 884200 | 42, 44 | 40, 53 | 34, 45 | 36, 45 |
| 884202 | 34 | 16 | 16 | 22 |

**Two of our own changes had lost it.** A longer queue let transactions thrash on each other's keys, which the short aim mostly mends. And a slow, full machine used to be shunned as late, which took its groups away. It [no longer is](busy-is-not-sick.md).

## The last sitting

**The question.** Does the finished build reach its targets, in three turns with `3d387ffe` on the same machines?
Three clusters of five 8-core machines take one case each: the peak with a robbed machine, half the peak, and a lost zone. A fourth has 25 machines of 2 cores.

Both builds were trained. The new one is `5d2bfedb`.

| Case | `3d387ffe` | New |
| --- | --- | --- |
| 30,000, with a robbed machine | 26/50, 24/51, 25/62 | 22/49, 21/49, 22/55 |
| Its worst second during the ramp: p99 | 330 in the first run | 51 in the first run |
| Its CPU for a booking, µs | 358, 341, 354 | **444, 441, 442** |
| 15,000 | 13/58, 13/37, 20/34 | 19/31, 19/28, 19/30 |
| A lost zone: shed | 3, 19, 13 | **146, 780, 36** |
| Seconds of the cut with a p99 over 250 | 3, 3, 2 | **4, 19,** 3 |
| Seconds after the return with a p99 over 100 | 0, 0, 0 | **13, 3, 2** |
| The returned nodes lead their share again | Not within 25 s, in the first run | After 6 to 10 s, in the first two runs |
| 25 small machines: committed a second | 30,200, 29,900, 30,700 | **26,500,** 30,100, **21,900** |
| Shed there | 1,695, 144,060, 64,340 | **133,321, 74,887, 292,767** |
| Shunnings there, in the first two runs | 24, 22 | 0, 0 |

The old build's first small run could not start, so its third came last. With a fixed `--packet-budget 6000` the new build committed 11,300 there, so its thinner packets do help.

**On these hosts the new build gains 3 ms at the median, and is worse with a lost zone and on small machines.** The old build carries 30,000 on three quiet machines, so its slow catching up does no harm, and the quick one only shows its price. Whether it pays where three machines are full was not timed in turn.

### Where the time goes

A cell has the machine in the middle, at nine tenths, and the last. The limit is six round trips and two fsyncs, as in [the earlier tables](where-the-time-goes.md#method). That of the slowest 1% adds one round trip at its own p99.

| At 30,000 a second | Five of 8 cores, calm | 25 of 2 cores |
| --- | --- | --- |
| **Typical booking; its limit** | **21; 11** | **145; 9** |
| **Slowest 1%; its limit** | **about 35 in a usual second, 49 over the run; 13** | **Never served; 14** |
| A read, with its wait for credits | 0.2, 0.4, 0.4 | 11, 20, 546 |
| A submit | 15, 16, 16 | 102, 111, **1,626** |
| A round | 4.0, 4.2, 4.2 | 11, 14, 25 |
| An fsync | 1.3, 1.6, 1.6 | 0.6, 1.3, 2.5 |
| A bare round trip | 1.4, 1.8, 1.8 | 1.3, 1.6, 1.9 |
| Computing on the middle machine, in cores; of which compiling | 3.1; 0.06 | 0.82; 0.15 |
| Sending; idle | 1.5; 3.3 | 0.56; 0.58 |
| The disk has a write under way | 35% | 21% |
| CPU for a booking, in the nodes and outside them, µs | 448; 219 | 810; 538 |
| **The machines are mostly** | Waiting for each other | Waiting for the last one |
| **The last one was last for** | A slower processor | A slower processor that was still compiling, with 0.37 cores, and led an equal share |

### What stands in the way

1. **A slow machine leads as much as a fast one.** It sets the rate on small machines, with a lost zone and on drawn workloads. Shunning used to hide that by accident, so ending needless shunning made it worse. Shares need a measure of a machine's speed that its load does not move. [That is not built.](returns.md)
2. **Free loops cost a quarter more CPU for those 3 ms,** and three machines lack that room. With a cut, the slow survivor's loops took 3.0 cores and its threads waited for a core for 38% of the time. The new build was not run there without free loops.
3. **Transactions that meet rivals thrash past the ceiling,** since a node cannot tell their waits from a saturated key's line.
4. A calm booking is at twice its limit, and its slowest 1% at three to four times. A round takes 4.0 ms where the link and the disk need 2.7.

Not run: 100 machines, since 25 do not carry the load; thirteen of the twenty drawn workloads; and any busy host.

### One machine

Both builds were trained, and took turns on 32 cores with a steal of at most 0.05. The old one has convoys by default, so the difference is mostly what [two rounds](two-rounds-by-default.md) cost.

| Rate | `3d387ffe` | `5d2bfedb` |
| --- | --- | --- |
| 30,000 | 5.7/33, 6.0/52, 5.0/13 | 15/27, 13/24, 13/23 |
| 60,000 | 14/65, 15/51, 10/97 | 33/59, 33/**438,** 33/77. The second run shed 3, and is unexplained |

Without convoys, untrained and with its data in memory, `3d387ffe` had 26/45 and 30/64, in one run each.
