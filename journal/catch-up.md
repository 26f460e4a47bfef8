# Catching up in one pass

**The problem.** A node's return could cost more than its death. Each group read its own missed entries back from the shared log, and a block can only be read whole. A block holds an entry or two of many groups,
so each was read again for every one of them. A profile of a thaw at 5,000 bookings a second showed two cores in those reads.

**Options.**

| Option | Finding |
| --- | --- |
| Keep the blocks that were read, for all groups | A prototype took a thaw's p99 from 351 and 213 ms to 192 and 60. But groups took turns in eight slots, so the cache must hold all that was missed. Nothing bounded it |
| One pass: each step takes the oldest entries that any group wants | Chosen. It keeps no block, and groups that begin at different places meet by themselves |
| A step waits for every group's answer | By reading: one backlogged member would hold all the others at its place |

**A wrong guess.** The first pass still read each block about three times. Leaders find out over half a second that the node is back, and the early ones ran ahead. Groups that can wait now do, for that long.
In the simulator, 23,574 missed entries of 400 groups took 11,351 reads without that wait, and 5,317 with it. Before, each entry took one. `aReturningNodeCostsFarFewerReads…` holds that.

**On processes.** Five nodes and the client on eleven cores of a busy machine, data in memory, three zones 2 ms apart, 100 collections, 5,000 bookings a second. Three nodes in turn were frozen for 4 s, and a fourth was killed. One run each.

| p99 in ms, of the 7 s or more after the return | Before | One pass |
| --- | --- | --- |
| Three thaws | 262, 171, 149 | 303, 154, 77 |
| A restart | 102 | 63 |
| CPU-seconds of all nodes in the first 4 s | 22.6, 18.7, 15.6, 19.7 | 20.4, 17.0, 15.1, 19.2 |

So it gains little at this rate, where a loop leads few busy groups and a block has few of their entries. The gain in reads grows with both.

**A slow start, not taken.** A loop with time to spare sends all that was missed at once, to a node whose code for that is cold. [This patch](experiments/catch-up-slow-start.patch) begins at twice the writes, and grows from there.
Beside earlier runs it looked like a gain, as it had in the prototype. A control on the same commit, which also [shuns](shunning.md), showed none. One run each, set up as above; the slow start's had a noisier machine.

| p99 in ms after the return | At once | Slow start |
| --- | --- | --- |
| A healed cut, the run's first fault | 153 | 152 |
| Two thaws | 59, 41 | 64, 57 |
| A restart | 52 | 52 |
| Blocks read | 208,489 | 133,967 |

It would keep a member behind for seconds longer, so it is left out. Thaws are better here than in the first table, probably because a node that has just woken now tells clients to go round it.
A run's first return is still the slowest, with a second of 216 ms. That it comes only once suggests code being compiled.

**What it costs.** A group with a voter to spare catches up half a second later. The pace, and the bound on what is on its way, are as they were.
