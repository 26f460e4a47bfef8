# Drawn workloads, and the cliff that they found

**Problem.** Landfall was tuned on Tidewell's bookings, and traffic of the same size that also read a stored record committed a fifth as
many. Nobody knew what else the benchmark happened not to do.

**Options.** More named workloads find only what their author suspects. YCSB has no transaction over several keys. So
[a seed draws the whole workload](../docs/reference/drawn-workloads.md), and the other two were added beside it. The ranges were fixed before
the first run. Only reads that are followed by a write make a key count as saturated: counting blind puts too would have excused the
first cliff below.

## The first hunt: five of nine collapsed

`tools/hunt.py --seconds 32 --disk 800`, at 20,000 a second on a quiet 32-core machine, at `4a8015d`. Every seed that was drawn is here, and
every answer was right. Demands are a second, at the peak of a burst. Waits are in ms.

| Seed | | p50, p99 | Served | Operations a booking | Most turns on a key | Most uses of a key |
| --- | --- | --- | --- | --- | --- | --- |
| 3845601 | held | 12, 53 | 100% | 7.0 | 1 | 32 |
| 7681702 | held | 11, 45 | 100% | 3.2 | 109 | 109 |
| 4876969 | held | 9, 36 | 100% | 2.5 | 6 | 109 |
| 5841031 | held, after shedding in its warm-up | 9, 38 | 83% | 1.1 | 18 | 418 |
| 1367683 | **collapsed** to 2,600/s | never | 21% | 6.0 | 0 | 1,824 |
| 4114589 | **collapsed** to 4,100/s | never | 34% | 3.1 | 266 | 295 |
| 8184395 | **collapsed** to 5,700/s | never | 60% | 4.9 | 167 | 289 |
| 6764738 | **collapsed** to 5,500/s | never | 26% | 9.9 | 42 | 175 |
| 1273342 | **collapsed** to 1,000/s | never | 7% | 7.9 | 1,218, saturated | 3,786 |
| 5297479 | not run: it must write 3.1 GB a second | | | | | |

**The target, that none of 30 collapses, is missed.** Ten or more cores were idle in every run.

## Why: those who wait for one key hold others

Two seeds were examined, by reading the code and by the nodes' counters on a busy machine, with an early form of the clients' new window, which
did not help. The other three are only thought to be the same.

- **A blind put takes its key alone,** for a round and two hops. That is about 200 a second, and 1367683 asks more of its
  hottest record. A part that waits has no line that could refuse it, so it waits for up to its timeout of 5 s. Meanwhile its
  transaction's other parts stay staged, and it keeps younger parts from its own other keys. Those keys then queue in turn. In one run 42,000
  transactions committed, 67,000 were wounded and 45,000 timed out.
- **A reader that waits for a hot key keeps its turns on its other keys,** for up to 200 ms each. Then it loses them, goes stale, and has wasted
  the hot key's turn too. In one run of 4114589, 44,000 turns expired and 42,000 parts were stale, for 197,000 commits.

This is the thrashing of two-phase locking: past a certain share of blocked transactions, each new one blocks more than one other. The
one-key workloads cannot show it, because their bookings have no second key. **We had guessed wrong** that refusing a saturated key's excess
readers would be enough, and that a key which serves 450 a second alone would do so in a busy cluster.

## A prototype, not kept

[Bounded waits](bounded-waits.md) has what was built instead.

[`queue-alone.patch`](experiments/speed/queue-alone.patch) limits how long anyone waits while holding something. A part that has been blocked
for 20 ms is refused as busy, and so is a read that would wait for longer. The client then gives up its other turns, queues for that one key,
and runs its function again. Turn it on with `LANDFALL_NODE_JAVA_OPTS=-Dx.wait=20 LANDFALL_JAVA_OPTS=-Dx.pat=20`.

It was run once, on seed 1367683 at 6,000 a second, side by side with the same code without it, on a machine that was far overloaded.
It committed 3,978 a second against 391, and starved none against 11,439. But the median was still 1.3 s, and 20,929 were shed. That is too
little evidence for changing how every transaction waits. It also makes adds queue one at a time once one has been refused, and lacks the Node.js
client. Letting blind puts share a key needs more: every collection would have to order them alike.
