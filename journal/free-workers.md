# A thread for each free loop

**The problem.** A convoy's leader runs its loops free of the cycle. [`FreeWorkers`](convoy-ceiling.md) chose how many threads shared them: it halved them on trial, and doubled them once turns queued. A failed trial slowed live calls, a surge met too few threads, and the simulator never ran it.

**The options,** [switched every 2 s](experiments/speed/switching-waits.patch) within one run. Five nodes of four loops and the generator shared nine cores with other work, at 6,000 bookings a second in a convoy, with no steal. Every answer was right. Each figure is the median of five spells.

| The leader's loops | p50, ms | p99 | Cores, the mean of five nodes |
| --- | --- | --- | --- |
| On as few threads as `FreeWorkers` chose | 3.1 | 13 | 0.96 |
| **On a thread each** | 3.0 | 8 | 1.05 |
| On two threads | 3.1 | 10 | 0.98 |
| In cycles, as a follower's are | 4.9 | 14 | 0.82 |

A thread for each loop waits no longer, so `FreeWorkers` is deleted. The free pace itself stays, since cycles wait half as long again.

**What it costs.** A lightly loaded leader uses about half a core more. With eight loops at 5,000 a second, [an earlier run](convoy-ceiling.md) had a median of 3.5 on eight threads and 2.7 on one, so a large leader may also wait 0.8 ms longer at such a load. That was not timed again.
