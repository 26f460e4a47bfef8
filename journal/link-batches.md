# Replicating for each link

## The problem

At 30,000 bookings a second a booking took 35 ms on one machine, where the protocol needs 2 or 3. Tracing 11,112 bookings showed
that 11 ms of that were three waits for the *pace*: a group started a round at most every 5 ms. The pace existed because a log entry was dear.
Each cost four requests and four responses, built, encoded, decoded and handled one by one, and MicroRaft kept one request in flight to each follower.

A throwaway prototype, which bypassed MicroRaft and had never met a fault, sent all that a loop decided in one turn as one numbered batch. It was the only
design tried that met the target in three zones.

## The options

| Option | For | Against |
| --- | --- | --- |
| A. Carry MicroRaft's requests in batches, and give each to MicroRaft | No second path | Each entry still builds and handles eight messages, and MicroRaft broadcasts again after each commit |
| B. A numbered log for each link, as in the prototype, with its own commit number | The least work for each entry | It is a second replication protocol. Its state must be handed to MicroRaft at each gap, and a link's numbering must survive restarts and fences |
| **C. Batches whose rows are whole Raft requests, and a fast path that updates MicroRaft's own state** | There is no state to hand over. Any row can be given to MicroRaft instead | It touches MicroRaft's objects for each entry, and depends on their fields |

We built C so that it contains A: `landfall node --hand-back 1` gives every step to MicroRaft. The simulator draws a share of
0, 2% or 30%, and `--tiny-log` sets 5%, so the hand-over is forced at random under every fault.

**The acknowledgement lists each group's term and index,** and not the number of a batch. That costs 7 bytes an entry, about 2% of the traffic.
In return the leader keeps nothing about batches, a lost or repeated batch needs no rule of its own, and each row meets its group's fences as a message does.

Three things came with it:

- **Reads are confirmed by a row without an entry,** which carries a number that the follower echoes. That replaced MicroRaft's queries, which waited for the entries in flight.
  If too few followers are streaming, or a check is lost, an empty entry does the same job.
- **A follower applies about 20 entries at a time.** To Raft that is only late news of a commit.
- **A leader counts its own disk entry by entry.** The old code waited for a moment with no write outstanding, and needed a special case for a disk that is never idle.

These were deleted: the pace and its adaptation to load, the hurrying of urgent transactions, the window for sending ahead, and the timer for commit notices.

## Numbers

Five 8-core virtual machines in three zones, 2 ms apart when idle, with a generator in each zone. Each figure is one run of 40 s, of which the last 20 count.
Steal is the most cores that the host took from one machine. **The machines differed by a third in speed from one sitting to the next, so compare only within a sitting.**

| Sitting | Code | Offered/s | p50 | p99 | CPU-ms a booking | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| Quiet | C, with reads still confirmed | 30,000 | 41 | 87 | 0.50 | 0.03 |
| Quiet | The same, with two loops | 30,000 | 48 | 152 | 0.45 | 0.03 |
| Busy | `c723ed4` | 30,000 | 83 | 450, and 392 starved | 0.64 | 0.7 |
| Busy | C, with tentative reads and [one network thread](network-thread.md) | 30,000 | 71 | 289 | 0.61 | 1.1 |
| Busy | A, with those | 15,000 | 40 | 75 | 0.93 | 0.8 |
| Busy | C, with those | 15,000 | 36 | 70 | 0.92 | 0.9 |

The prototype had p50 28, p99 52 to 60 and 0.38 to 0.41 ms on quiet machines. We did not run it again beside these.
[The results](../docs/performance.md) have the final figures.

In simulated time, with 40 ms between nodes, the median fell from 418 to 410 ms. The hops alone are 400.

## What we got wrong

- **We expected the fast path to be far cheaper than MicroRaft's handlers. In the one pair of runs it saved 11% of the wait and almost no CPU.** That pair
  was at half the load, on a busy host, and the run with the fast path also had a profiler on one node. So it settles little, and A deserves a second comparison on quiet machines:
  if it stays within a tenth, the fast path can go.
- **An entry's cost is cache misses, and not instructions.** The profile is flat, and its top lines are field reads, such as a getter of an empty set. Taking
  one row touches about 30 objects, and a loop that has slept finds few of them in its cache. Followers' rows are still 22% of the loops' time, and acknowledgements 10%.
  Option B would touch three. We estimate that at 5% of a node's CPU, and left it.
- **Two loops do not do the work of four** here, as they did in the prototype. They save a tenth of the CPU, but run at 80%, and every hop waits for them.
- Faster rounds exposed a gap in recovery. A leader logged the news of a newly confirmed run only at its next heartbeat, and a test's three old disks now came back before that. It logs the news at once.
- The first version sent a stalled follower its entries again, and addressed a batch to the loop of its first group. An independent reader showed that the first loads a follower that is
  merely slow, and that the second reorders batches between nodes with unlike numbers of loops.

## Feeding MicroRaft, a second time

At 30,000 a second on five machines, `--hand-back 1` had p50 75 and p99 215 with 1.8 cores of steal. The fast path had 55/87 and 45/72 in the same sitting, with 1.3 and 1.8. The CPU was the same, 0.55 ms.
That is again one run, and the network's round trip rose during it, so it only suggests that the fast path earns its place.
