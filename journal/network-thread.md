# One network thread, the beat and the collector

## The problem

With [cheap entries](link-batches.md), five machines in three zones sent 40,000 to 65,000 packets a second each, and a ping between them rose from 2 to 4 or 5 ms.
Each loop had its own connection to each peer, so packets grew with loops times peers: 16 connections on five machines, and 44 on twelve.

All figures are single runs of Tidewell at 30,000 a second on five 8-core virtual machines, unless they say otherwise. Steal is the most cores that the host took from one machine.
**Most sittings had busy hosts, where two runs of the same code differ by half.** Packet counts and CPU are reliable, and the waits only show a direction.

## Sockets

| Sitting | Design | Packets/s a node | p50 | p99 | CPU-ms | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | A connection for each loop, no beat | 55,000 to 98,000 | 50 | 308 | 0.58 | 0.3 |
| 1 | The same, with a beat of 0.2 to 0.7 ms | 42,000 to 63,000 | 41 | 125 | 0.54 | 0.7 |
| 1 | The same, with a beat of 1 ms | 28,000 to 38,000 | 40 | 118 | 0.47 | 0.2 |
| 4 | A connection for each loop | 17,000 to 36,000 | 77 | 259 | 0.63 | 1.4 |
| 4 | **One thread for all sockets** | 14,000 to 20,000 | 74 | 200 | 0.63 | 1.2 |

Those counts include the clients' traffic. The network thread takes a quarter of a core, and the loops save about as much. It adds a hand-over at each end, but three messages
in four already had one, because a connection ended on the loop with the sender's number and not on the group's. We kept it because it is no slower, and a node's packets no longer grow with its loops.
It also removed the moving of connections between threads. A node with one loop has no core to spare, and runs its sockets on that loop as before.

A variant that reads at once and paces only its writes was no better. Delaying TCP's acknowledgements (`TCP_QUICKACK` off) showed no clear effect.

One test of the real network timed out once under load: a peer never heard that a node had closed. From Netty's code, a loop that shuts down can leave its connections open.
We did not reproduce that. The network now closes them itself.

## The beat

A busy loop sleeps out the rest of its beat, so that its next turn has more to do. The beat used to shorten when the scheduler's statistics showed spare time. It is now five times
the length of the turn, and 1 ms at most. That needs no measurement, follows a slow machine by itself, and serves the network thread too.

On one 32-core machine at 5,000 a second, the old rule and sockets had a median of 25 ms, but with 10 cores of steal. With 5 cores of steal and no limit on syncs, this rule had 14, and no beat at all 12.
The log then synced at most every 0.5 ms, where it was 1.2. With no limit its thread took 13% of a core in place of 8%. [Both rules have since gone](light-load.md).

## Where the time goes on a busy host

A message between nodes took 6 ms, of which the idle network explains 1. The four loops together waited for a core for 100 to 150% of the time, on machines that were two thirds busy.

| Tried | Loops' wait for a core | p50 | p99 | Steal |
| --- | --- | --- | --- | --- |
| Nothing | not measured | 74 | 200 | 1.2 |
| The store's threads in the idle class | 104 to 150% | 86 | 599 | 1.4 |
| Each loop pinned to a core, and other threads free | 99 to 120% | 67 | 235 | 1.5 |
| Each loop pinned, and the other threads kept off those cores | 49 to 70% | 58 | 141 | 1.5 |
| The same, with the collector's threads kept off too | not measured | 43 | 184 | 0.3 |
| Three loops that spin in place of sleeping ([patch](experiments/speed/spinning-loops.patch)) | 17 to 33% | 67 | 1,425 | 1.4 |
| Two such loops | 1 to 7% | 112 | never | 2.0 |

**Giving the loops cores of their own is the one thing that helped,** by a fifth to two fifths of the median. It is not a default. Two nodes on one machine would choose the same cores, a container's
cores are not its own, and reads and TLS would be left with half of the machine. It was [built later](pinned-loops.md), for a node that is alone.
Spinning removed the wait inside the machine, but the host then took the cores away for longer.

## The collector

| Collector | Sitting | p50 | p99 | CPU-ms | Steal |
| --- | --- | --- | --- | --- | --- |
| G1 | 1 | 41 | 87 | 0.50 | 0.0 |
| Generational Shenandoah | 1 | 41 | 125 | 0.54 | 0.7 |
| **G1** | 3 | **49** | **107** | 0.65 | 0.2 |
| Generational Shenandoah, with a connection for each loop | 3 | 73 | 573 | 0.67 | 0.2 |
| Generational Shenandoah | 3 | 97 | 2,077 | 0.72 | 0.2 |
| ZGC, with an allocation profiler on one node | 3 | 77 | 3,328 | 0.76 | 0.2 |
| G1, on one 32-core machine | | 37 | 142 | 0.65 | 1.9 |
| Generational Shenandoah, on the same | | 39 | 301 | 0.67 | 1.6 |

We had expected Shenandoah to win, as it did for the prototype. But each of its cycles slowed the loops for about a second, and on a machine with little to spare that builds a backlog.
We first blamed those spikes on leaders that moved for load, and they stayed with `--ignore-load`. **G1 stays.**

G1 paused for 25 to 35 ms, however large the young generation was, and copied about 170 MB each time. So the largest default heap went from 4 to 8 GiB, which makes a pause
come every 4 s in place of every 2, and costs 2 GiB of resident memory. Followers keep half as many applied entries on the heap.
Half of what was copied was the index of the log, whose arrays were replaced at each checkpoint and so never grew old. With that index in chunks, and with
objects promoted after one collection, a pause copies 72 to 89 MB and takes 21 to 30 ms. The rest is the last two seconds of unsaved writes.
A booking still allocates about 110 KB across the five nodes, half of it in byte arrays that are copied between the log, the replica and the store.
