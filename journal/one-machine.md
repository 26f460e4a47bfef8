# Two rounds on one machine

## The problem

When two rounds became the default, five nodes on one 32-core machine had a median of 25 ms at 30,000 bookings a second, with two thirds of the cores idle. Two defaults were the cause:

- Each node had 16 loops, which were meant for a convoy's leader. Each loop sends its own batches.
- A node on loopback always took its whole beat once it was busy, since that [halves its CPU](beat-when-busy.md#five-nodes-on-one-32-core-machine).

## The options

A quiet 32-core EPYC with its data in memory, one run for each count of loops. [A patch](experiments/speed/switching-waits.patch) switched the variants every 2 s. Cores include the generator's.

| 30,000 a second | 16 loops: p50, p99 | Cores | 4 loops: p50, p99 | Cores |
| --- | --- | --- | --- | --- |
| The whole beat | 25, 39 | 11.4 | 19.8, 33 | 9.6 |
| 0.4 of it | 13.4, 20 | 14.1 | 13.1, 24 | 11.2 |
| No beat | 13, 22 | 19.8 | **10.1, 19** | 13.6 |
| That, with a budget of 16,000 | 14.8, 29 | 20 | 10.9, 17 | 14.7 |
| [Free loops](free-loops.md), with that budget | 12.4, 27 | 22.6 | 8.8, 19 | 21.5 |

**At 60,000 a second the same switching collapsed,** with 16 loops and 24 to 28 cores busy, where the whole beat carries it at 30/64.

## The rule

- Without `--convoys`, a local cluster's nodes have loops for their own share of the cores.
- On loopback the beat follows the machine's load, which counts half as much again. So it begins at 40% of the cores and is whole from 57%, well below where that run collapsed.
- Loops there do not run free for the sake of spare cores: 1.3 ms cost eight cores.
- A node with three loops or fewer has no cores to spare, and keeps its beat.

## What failed

At first loops ran free on loopback too, whenever one was heavy or turns were long. That let us delete the cycles in which the workers take every turn. On a 32-core machine with its data on disk, one run each:

| | 30,000: p50, p99 | 60,000 | CPU for a booking at 60,000, µs | Steal |
| --- | --- | --- | --- | --- |
| 16 loops and the whole beat | 27, 99 | **Collapsed,** and shed 397,129 | 394 | 0.9 |
| 8 loops and the whole beat | | 32, 132 | 291 | 0.3 |
| 8 loops and the rule above | | **Collapsed,** and shed 15,820 | 391 | 0.2 |
| 4 loops and the rule above | 14, 27 | 28, 69 | 319 | 0.05 |

The likely cause is that it fed itself. On a shared machine turns grow long because cores are short. Free loops then took a turn for each sync and each message from another loop, which made cores shorter still. So those cycles are back on loopback.
