# A beat only when cores are short

## The timers that a booking waits for

| Timer | Times on its path | What it buys | Now |
| --- | --- | --- | --- |
| A loop's beat, up to 1 ms | about 12 | CPU | only on a machine that is short of cores, or shared by a cluster |
| The network thread's, half that | 16 | CPU and packets | the same. The [budget](packet-budget.md) bounds the packets |
| The API threads' | 2 | CPU | the same |
| A link's gap | 12 | packets | only over the budget |
| A session's linger, a quarter of its trip | 4 | CPU at both ends | stays: without it the median did not move (below) |
| The [ledger's pace](ledger-pace.md) | none, as a rule | entries | stays |

The beat used to follow the loops' own load, and was whole once they were 35% busy. So five machines that were less than half busy slept to save CPU that nothing else wanted.

## Method

One run switches variants every 3 s ([patch](experiments/speed/switching-timers.patch)), and each figure is one spell's median in ms. Every answer was checked, except in the two runs that are said to show nothing.

## Five 8-core machines in three zones, 30,000 a second

Steal drifted from 0.6 to 1.3 cores a machine, so only a column can be compared, and not well.

| Beat | | | | |
| --- | --- | --- | --- | --- |
| Everywhere | 50 | 32 | 33 | 49 |
| Not on the loops | 28 | 34 | 27 | 48 |
| Nor on the network's thread | 33 | 34 | 24 | 46 |
| **Nowhere** | 34 | 40 | 25 | 46 |
| Only on the loops | 52 | 33 | 49 | 52 |

That is 3 to 16 ms better in three columns and 8 worse in one. `CoreShortage` now scales the beat from nothing at 60% of the cores to all of it at 85%. Those two limits are a judgement: nearly saturated cores had been up to twice as slow with no beat.
It looks four times a second, so a surge meets loops with no beat for about half a second. Their turns grow by themselves meanwhile.

## Five nodes on one 32-core machine

Steal was 0.1 cores, or 0.7 in the third row at 5,000. Cores include the benchmark's. A run at 30,000 a second met 11 cores of steal, and shows nothing.

| Variant | 5,000 a second | Cores | 12,000 | Cores |
| --- | --- | --- | --- | --- |
| As it was | 4.4, 4.6, 4.2 | 9.3 | 9.1, 7.8, 7.0 | 10.4 |
| A thread for each loop, with the beat | 9.2, 9.1, 8.9 | 9.5 | 12.2, 11.6, 11.8 | 9.6 |
| The same with no beat | 6.6, 6.2, 5.2 | 14.6 | 6.7, 6.2, 6.3 | 18.7 |
| Always [one thread](light-load.md) | 4.5, 4.7, 3.9 | 8.8 | 7.1, 6.2, 7.2 | 10.8 |
| That, polling for 0.1 ms before it sleeps, and no linger | 3.9, 3.6, 3.8 | 8.9 | 7.0, 6.6, 6.7 | 11.3 |

**There no beat doubles the CPU,** and one thread gives the same wait for little more than the beat costs. So a cluster on loopback keeps its beat.
At 5,000 a second the nodes were light already, so the beat was never what kept them from 1.5 times PostgreSQL's 2.3 ms. That aim is missed.

## One thread for longer: not kept

Thirty machines at 30,000 a second had 42, 40 and 44 with one thread forced, against 44 and 53. By reading, the rule has three reasons to spread such nodes too soon, and [a patch](experiments/speed/one-thread-for-longer.patch) changes each:

- It counts the time to wake the shared thread as queueing. On a busy host that is 0.5 ms, more than the limit, and is the very cost that sharing avoids. The patch times only turns that the shared thread asked for, against 0.6 ms.
- One bad 25 ms costs half a second. The patch tries again after 0.1 s, and doubles that up to 1.6 s.
- Loops with no beat look busier, and so may never try. The patch raises their limit from 0.9 threads to 1.3. Loopback does not exercise this.

[Switched within runs](experiments/speed/switching-light-rules.patch) on 13 cores of a machine that was doing other work:

| Bookings/s | Rule | p50 | p99 |
| --- | --- | --- | --- |
| 8,000 | As it is | 6.6, 3.4, 2.9, 4.0 | 18, 11, 11, 12 |
| | The patch | 4.6, 2.9, 4.3, 3.7 | 13, 9, 11, 13 |
| | That, with no linger | 4.1, 4.8, 3.2, 4.0 | 13, 17, 11, 14 |
| 13,000 | As it is | 17 to 29 | 204, 35, 39, 47, 118, 47, 49, 83 |
| | The patch | 17 to 27 | 100, 97, 59, 105, 77, 52, 105, 70, 50 |

A run at 14,000 shows nothing: the two did not differ, and it printed no verdict, probably because its time limit cut its check short. So there was no gain here, and failed tries seem to cost the tail. This host had no steal, which is the case that the patch is for: **it should be tried on separate machines.**
Polling before sleep gained about 0.6 ms at 5,000 a second, but was timed only together with no linger, and [spinning has done harm](network-thread.md) on busy hosts.
