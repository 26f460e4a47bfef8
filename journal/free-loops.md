# Free loops while cores are spare

## The problem

On five slow 8-core machines at 30,000 bookings a second in two rounds, a booking took 50 ms where the hardware needs 17, while three cores of eight were idle. Each crossing took two to three times what its link needs.

## Every wait and every change of thread

A booking makes 12 crossings: four with its client, four between leaders, and four in its two rounds. These are its waits at 30,000 a second, on five quiet 8-core machines with a round trip of 1.2 ms. It took 18 ms there, and its limit is 9.
A cost is the change in the median when that one thing was switched, or arithmetic where it says so.

| Wait or change of thread | Times | Costs | Buys | Now |
| --- | --- | --- | --- | --- |
| A link's gap | 8 with peers, 2 in answers | 3.8 ms by arithmetic. Twice the budget wins only 0.5, since the tunnel then queues | 0.3 of a core against twice the packets | Stays, with [new shares](packet-budget.md#small-machines) |
| The cycle, and the other loops' turns in it | About 14 | 0.9 ms, and **4 at 55,000** | 0.7 to 1 core | **Only while cores are short** |
| The least gap between syncs, 1 ms | 2 | 0.8 ms | 0.06 of a core | **Deleted** |
| The sync in progress | 2 | 0.5 ms by arithmetic | The log's batches | Stays |
| The beats of the sockets, the API and the log | About 18 | Nothing: they were off | CPU where that is short | Stay |
| The client's linger | 4 | Nothing that shows | 0.15 of a core | Stays |
| From the log's thread through a loop to the acknowledgement | 2 | Nothing that shows | The check of the node's run | Stays |
| From the sockets' thread to a loop, and back | 16 | 0.02 ms each on the way in | One packet for all loops | Stays |
| From an API thread to a loop, and back | 4 | 0.25 ms each on the way in, with the cycle | HTTP/2 is off the loops | Stays |
| The ledger's pace | None | 0.01 ms | Fewer entries | Stays |

## The options

[A patch](experiments/speed/switching-waits.patch) switched all nodes and generators together every 2 s, in shuffled order. The machines were five of 8 cores (AMD EPYC) in three zones, **with no steal,** and about twice as fast as those above. So 55,000 a second here stands for the slow machines' 30,000.
Each figure is the median of five to seven spells at 30,000, and of two to four at 55,000. Cores are the whole machine's, with its tunnel. All rows but the first have no gap between syncs.

| | 30,000: p50, p99 | Cores | 55,000: p50, p99 | Cores |
| --- | --- | --- | --- | --- |
| As it was | 17.9, 31 | 3.0 | 23.5, 37 | 4.0 |
| No gap between syncs | 17.1, 31 | 3.1 | | |
| Nor a linger | | | 24.4, 85 | 4.2 |
| That, acknowledging from the log's thread | 17.5, 28 | 3.3 | 23.8, 121 | 4.1 |
| That, with a budget of 14,000 or 16,000 | 17.0, 30 | 3.6 | 25.4, 129 | 4.3 |
| That, with 5,000 | | | 25.2, 41 | 3.6 |
| Three threads in every cycle | | | 21.3, 42 | 4.2 |
| **Free loops,** with neither linger nor gap | 16.2, 26 | 4.0 | | |
| That, acknowledging from the log's thread | 16.2, 23 | 4.1 | 22, 19 and 101 in its three spells | 4.9 |
| That, with the sockets, the log and the API pinned too | | | 19.7, 37 | 4.8 |
| That, on two threads | | | 18.6, 31 | 4.4 |
| Free loops that spin for 0.2 ms before they sleep | 17.3, 28 | 5.8 | 21.5, 81 | 6.1 |
| Free loops, with other threads on their cores | 17.8, 30 | 4.3 | | |

At 55,000 one machine was slow for twelve seconds, whatever the variant. That made the spell of 101, and the p99s of that column say little.

## The rule

Loops that are too busy for [one thread](light-load.md) run free, as a convoy's leader's do, unless the machine is [short of cores](beat-when-busy.md) by half or more. Then they keep to [the cycle](one-cycle.md), which saves CPU.
They also run free while a loop is heavy or turns are long, where the sockets' thread used to wait for the workers. All this is only for a node with eight cores or more of its own, and [not on loopback](one-machine.md#what-failed).

Two threads did as well as four for less CPU, but four loops on two threads have half the ceiling, and choosing between them takes [the controller that was just deleted](free-workers.md).

A free loop takes three times as many turns, and the trials put each further one at 18 to 27 µs. Catching up and the judging of peers go by how busy the loops are, so 15 µs a turn are left out of that figure. It is then what it was in cycles: 0.22 at 30,000 a second, and 0.42 against 0.43 at 55,000.

## What failed

- **Acknowledging from the log's thread** gained nothing, for the second time.
- **Spinning** made the median worse, and took 1.7 cores.
- **Free loops on crowded cores are far worse than one thread.** Five nodes of four loops on nine cores, at 5,000 a second, had a median of 26 ms against 9. So a light node stays on one thread.
- **Free loops on machines of four cores.** In five overloads of drawn workloads, one run each, they had 1.6 to 2 times the frames and 1.6 to 1.9 times the Raft batches of `3d387ffe`, and in three of them took 13 to 15% more CPU for a booking. On the slowest machine the sockets' thread waited for a core half of the time. Other changes were in those runs too. Such machines keep to the cycle.
- Short time slices and a core for each of the other threads gained nothing in cycles, and nothing sure beside free loops.

## What it costs, and what is not known

A busy node uses up to a core more, if that is idle. No trial ran on hosts with steal, where each waking is dearer.
