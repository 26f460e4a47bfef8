# A core for each loop

**The problem.** On five 8-core machines in three zones, a message between two nodes took 4.5 to 5 ms, of which the loaded network explains 1.3. A booking has eight such hops.
The scheduler's statistics showed why: the four loops ran for 130 to 190% of a core, and waited for one for another 100 to 150%, while two and a half cores were idle.
These virtual machines' kernel packs threads onto the cores that are already awake. Any kernel tends to wake a thread beside the one that woke it.

## What was tried

Tidewell at 30,000 a second, in one sitting. Each row is one run, of which 20 s count. The threads were moved from outside, by their names. Steal is the most cores that the host took from one machine.

| Change | Loops' wait for a core | p50 | p99 | Steal |
| --- | --- | --- | --- | --- |
| None | 70 to 140% | 50, 56 | 168, 211 | 1.1, 0.6 |
| No beat | 100 to 150% | 57 | 126 | 0.7 |
| A beat of 2 ms | 16 to 70% | 54 | 115 | 0.8 |
| Short time slices for the loops and sockets, and a low priority for the store | 70 to 130% | 52 | 144 | 0.8 |
| The same, with a high priority for the loops and sockets | 90 to 130% | 56 | 148 | 0.5 |
| **A core for each loop, and the other threads kept off those** | 40 to 70% | 40, 64 | 84, 136 | 0.4, 1.4 |
| That, with the time slices and the low priority | 50 to 70% | 38, 46 | 79, 118 | 1.2, 0.3 |
| That, but with the store's threads free to use the loops' cores | 55 to 70% | 42 | 84 | 0.7 |
| A core for each loop, and a fifth for the network and the log | 50 to 70% | 48 | 99 | 1.5 |
| Three pinned loops, and a core for the network and the log | 50 to 60% | 49 | 281 | 0.4 |

The hosts changed from minute to minute, so we also switched between the variants every 3 s inside one run of 170 s, and took the median of each variant's seconds:

| | Not pinned | Pinned, store free | And priorities | And the store in the idle class | Pinned, store kept off, priorities |
| --- | --- | --- | --- | --- | --- |
| p50, p99 | 61, 122 | 52, 94 | 53, 132 | 45, 82 | 44, 85 |

**Pinning takes about a quarter off the median, and priorities alone do nothing.** We took the plainest variant. The idle class was as good, but a thread cannot leave it without privileges, a node that restarts itself
from such a thread would stay in it, and a busy neighbour could stop the store altogether.

The same switching found nothing in three other ideas, whose medians were 44 to 51 against 47: no beat, sending the acknowledgement from the log's thread, and starting the fsync in the middle of a turn.
[The patch](experiments/speed/switching-variants.patch) has them all.

## When a node does not pin

- **When it has a neighbour.** Two nodes would choose the same cores. A first design let each claim its own. But with five nodes on 32 cores that left 12 for everything else, and showed no gain:
  p50 was 27 and 25 against 30 and 23 in two runs, and 34 with the store kept off too. So a node only asks whether it is alone.
- **In a container,** where it cannot see its neighbours.
- **With fewer than two cores for each loop,** or with `--share-cores`.

## What it costs

The API, the log, the store's writer and RocksDB have half of the machine. The collector and the store's large reads may still use all of it, so scans of an idle node lose nothing.
A program that is pinned to the same cores by someone else would halve a loop's speed, and nothing detects that.
