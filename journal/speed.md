# From 5,000 to 30,000 a second

Exploring runs were 20 to 45 s long, single, and often shared the machine with builds. They show a direction, not a
figure. Most steps were taken several at a time, so their gains are not separated. [The figures](../docs/performance.md)
have the alternating runs.

## What was in the way, in order

1. **Collapse under a backlog.** See [overload.md](overload.md).
2. **Waking threads.** The baseline used 17 cores at 5,000 a second, and a quarter of its profile was the kernel switching
   tasks. A busy loop now sleeps out a beat of 0.7 ms, and a group starts a round every 5 ms unless 20 answers wait.

   | At 30,000 | p50 ms | p99 ms | CPU ms |
   | --- | --- | --- | --- |
   | No beat, pace 2 ms | 120, and only 21,600 a second | never | 0.75 |
   | Beat 0.3 ms, pace 2 ms | 42 | 152 | 0.70 |
   | Beat 0.7 ms, pace 2 ms | 46 | 129 | 0.68 |
   | Later: beat 0.5 ms, pace 4 ms, with the host busy | 438 | never | 0.60 |
   | Later: beat 1 ms, pace 6 ms | 45 | 140 | 0.60 |
   | Later: beat 1.5 ms, pace 8 ms | 50 | 109 | 0.54 |

   **The price is paid at low load.** At 5,000 a second the median went from 11-24 ms to 25 ms, for 2.2 ms of CPU in
   place of 3.4. A pace that follows the load [later won that back](ceiling.md).
3. **Hops.** The client learns leaders and sends straight to them, and a loop hands its own messages over in the same turn.
4. **Lookups.** Handing a key to another thread took 1 to 4 ms, three times a booking. RocksDB can say from memory that
   most keys are absent, so the loop now asks that first, and about 1 in 200 goes to a thread. It costs the loops 12 µs a
   key, a fifth of their time.
5. **Writing rows.** Followers save every 2 s, in sorted batches: inserting fell from 12% of the CPU to 5-7%. A value over
   48 bytes lives only in the history, which is never compacted. Reading such a value needs a second, slower lookup,
   which was not measured. Five replicas hold about 4 KB a booking.
6. **Collection pauses** of 20 to 35 ms came every 0.7 s, as the young generation shrank and promoted what was about to
   die. A fixed, pre-touched young generation and a shorter log on the heap gave 15 to 25 ms every 2.5 s. ZGC
   (twice) and the parallel collector (once) did no better.
7. **Bursts on the disk.** Five nodes flushed together at 1.9 GB/s, and p99 went from 45 ms to over 100. Flushes are now
   staggered and limited to 96 MiB/s. Log segments are filled with zeros ahead of time, a piece at a time.
8. **A cold start.** With less inlining, p99 settled after 7 s instead of 16.
9. **The disk's interrupts.** Every few seconds one loop of one node was slow for a second, and p99 over a run was 430 to
   2,600 ms. Its *system* time was 50% instead of 8%: it sat on the core that took the interrupts of 10,000 syncs a
   second. With 1.2 ms between syncs there are 4,000, and the same run had a p99 of 60 ms.

## Wrong guesses

- That the disk's bandwidth would be the limit. A first `dd` gave 326 MB/s; it takes over 1.3 GB/s.
- That the slow seconds of step 9 were collections, recompilation, a noisy host, or a turn's 2 ms limit starving its
  tasks. Averages over a node hid the one slow loop, and only each thread's own times showed it. The limit was
  removed anyway, to no measured effect.

## What was in the way then

[The next entry](ceiling.md) goes on from here.

- **The hottest key.** It is read and then written 31 times a second at peak, and one such cycle is a whole submit plus
  the client's hops. Above about 30 ms its queue only grows. So 75,000 a second needs a cycle under 13 ms.
- **CPU**, at 0.55 to 0.63 ms a booking, with a flat profile. The most that was committed in a run was 44,500 a second.
- **Not tried:** answering `transact`'s reads without a quorum and letting the commit confirm them. It would save one
  round of three, but "every later read sees it" would no longer hold inside a function.

## Known gaps

- The benchmark's own growing heap spoiled a five-minute run and several on separate machines. 3 GiB touched in advance
  was enough on one machine; on the separate client it took 10.
