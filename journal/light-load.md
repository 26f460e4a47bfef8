# One thread under light load

**The problem.** At 5,000 bookings a second on one 32-core machine the median was 9 to 12 ms, where PostgreSQL has 2. The cluster was nearly idle, and still burned 2.5 ms of CPU for each booking, four times its cost at peak.
A booking has eight hops between nodes. Each woke three threads: the sender's network thread, the receiver's, and a loop. Each of those might also be sleeping out its beat.

## What was tried

On that machine, switching between the variants every 3 s inside one run. Each figure is the median of five or six seconds' medians, in ms.

| Loops | Variant | p50 | p99 | Steal |
| --- | --- | --- | --- | --- |
| 4 | As it was: a beat of five times the turn, and a sync at most every 0.5 ms | 11.9 | 18 | 1.8 |
| 4 | No beat for the loops | 9.0 | 17 | 1.8 |
| 4 | No beat for any thread, and no limit on syncs | 7.3 | 14 | 1.8 |
| 4 | That, acknowledging from the log's thread, and syncing in the middle of a turn | 7.8 | 15 | 1.8 |
| 4 | That, with pinned loops | 8.8 | 24 | 1.8 |
| 1 | As it was | 11.7 | 16 | 0.0 |
| 1 | No beat and no limit on syncs | **4.5** | 8 | 0.0 |

Four loops with no beat cost 3.2 ms of CPU a booking, and one loop 1.4. **So under light load a node should be one thread, and at peak it should be five.**
A loop already had at most one turn running or on its way, so its next turn can simply be given to another thread. The network's thread takes them all while the node is light.

## When a node is light

| Rule | What happened |
| --- | --- |
| Light until the turns fill 85% of the thread, and again below 60%. Otherwise a fixed beat of 1 ms | The median at 5,000 a second went from 9.6, 9.6 and 8.7 to 5.4, 4.5 and 5.3. But a node that was just too busy had 21 ms, and at 30,000 the median rose from 19 to 26. On separate machines it was worse than before, 34 against 26: sending a packet is dear there, the rule did not count that, and the one thread was saturated |
| **Light until turns wait 0.3 ms for the thread on average.** It is tried again every half second while the loops use less than 0.9 of a thread. Otherwise the beat grows with the load | Kept. It measures the very thing that is traded: a handover also costs about 0.3 ms |

How busy the shared thread is says nothing, because a thread with no beat takes smaller batches until it is always busy. We guessed wrong about that in the first rule.

The network's thread takes half of the loops' beat, since each message passes it twice. With the whole beat a booking cost 0.48 to 0.51 ms of CPU at peak, but 6 ms more.

This replaced three things: the beat of five times a turn, the reading of the scheduler's statistics, and the log's pause between syncs.

## What it costs

- A burst meets one thread for up to 50 ms before the loops spread out.
- While a node is light, a long task on one loop holds up the others and the sockets, as on a node with one loop.
- A node with one loop keeps its beat, because its machine is small and packets are what it runs out of. That was not measured again.

## The collector's pauses

We had blamed them on unsaved writes. Taking those off the heap left the pause at 30 ms. Histograms then showed that **the pause follows the number of references that survive, and not the bytes.**
Most were in the index of the log, which referred to a block for each of a million entries, and in MicroRaft's entries. The index now holds numbers, and a follower drops an entry from the heap a tick after it has applied it.
In three alternating runs at 30,000 a second, pauses went from 19 to 37 ms to 8 to 19, and p99 from 53, 87 and 63 to 46, 37 and 74. Those runs had the first rule above.

## The result

Against `cc9535d`, three times alternately, the median at 5,000 a second fell from 10.3, 8.2 and 10.3 ms to 5.0, 4.6 and 4.9. **Its p99 did not move, and its p99.9 rose** from about 19 to about 27.
The kept rule had one run at that rate on separate machines, on hosts too busy to show anything. [The results](../docs/performance.md) have the rest.

`CoordinatorCrashTest` once took 5,504 ms against its limit of 5,000 with these changes, at a load average near 140. We changed nothing. On a quiet machine the same scenario took 1,269, 1,357 and 1,345 ms before them,
and 1,379, 1,340 and 1,328 after, so they do not seem to be the cause.
