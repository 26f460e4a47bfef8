# A busy node is not sick

**The problem.** [Probes](shunning.md) waited behind a node's work, as a booking does. So a busy node was late, and a cold one silent. Shunning it passed its load on, and left an idle peer beside which the next looked worse.

**How we knew.** One run on 25 machines of two cores, with no fault and a steal under 0.1, had 30 shunnings: 20 as late and 10 as lossy. On five machines, both nodes of a zone that had returned were shunned as late just as they got their groups back.

Five rules and seven thresholds excused busy nodes by the share of time that their loops and their peers' were busy. They failed both ways. Two idle peers outvoted two busy ones, and at the peak a node with a slow link or log was excused too.

## Options

| Option | Verdict |
| --- | --- |
| Let one busy peer excuse a node, where it took most | Not built. One node with a hot collection would still be shunned, and then its successor. And sick nodes would be excused more often |
| Compare a node only with peers that are as busy | Not built. Near the limit, equal loads give very unequal waits. The busiest node would have nobody to be compared with |
| Subtract the time that a node's own turns took | Not built. A starved node's turns are long too, and it does nothing for silence |
| Answer on the sockets' thread | On a small machine that is the one loop |
| **Answer on a thread that does nothing else, over connections of their own** | Chosen. Lateness and silence then have only causes that a move cannot pass on, and all the excuses go |

No byte of a probe changed for that. A connection without a token whose frame holds a probe moves to that thread, so earlier builds need no care.

## What else followed the load

Each showed only once the one before it was gone.

| Cause | How we knew | Change |
| --- | --- | --- |
| A write of the log counted as under way until its loop had heard of its end | In the simulator, a node with long turns was shunned for its log | It ends on the log's thread |
| TCP sends a packet again if a busy peer is a few milliseconds late to acknowledge it | The lossy third above. On loopback, a test provokes ten such resends in ten bursts or so | Packets that the peer reports to have twice do not count |
| Collections on a heap that had never been touched | Six depositions on small machines each came within seconds of a collection of 200 to 360 ms of CPU. A later one fell in the second of a logged pause of 264 ms | Small machines [take their whole heap](whole-heap.md) too |
| Heartbeats can be two turns apart, and a leader was given up after 1.25 s | The simulator, with long turns | The answer to a probe says if a loop has missed a heartbeat, and voters then wait for 3 s |

## On 25 machines of two cores

Offered 30,000 bookings a second, with no fault. Each row is one run unless it says otherwise. The first was on other hosts, and other changes lie between the builds. Steal was at most 0.3.

| Build | Shunned as late | As lossy | Nodes given up as silent | Pauses over 100 ms |
| --- | --- | --- | --- | --- |
| Before | 20 | 10 | 3 times | Not logged |
| With the thread | 0 | 2 | Once | 22, of up to 264 ms |
| Also with half the heap touched | 0 | 2 | Never | 0 |
| Also without the needless resends, five runs | 0 | 0 | Once | Not logged |

**Only one of the later runs carried the rate, from its 31st second.** The others swung with no shunning. The first run's hosts were faster, and carried it in the end.

On five machines, a zone that was cut off was found silent as soon as ever: 0.97 to 1.00 s before its nodes' own timeout of 1.25 s, in four runs before and six after.

## A machine that loses its CPU

**A wrong guess:** that such a node would still be late. The kernel favours a thread that mostly sleeps. With 16 busy programs on one node's core, the earlier build shunned it, and this one did not: the median went from 27 ms to about 95, and stayed there.

So a node now measures the cause: steal, and the time that other programs run on its cores. It steps back if it loses 15% more than any peer, since five leaders go at the pace of the slowest. That is one rule with five thresholds, in place of the five with seven.

| Condition | Why |
| --- | --- |
| Only time outside the kernel counts as another program's | The kernel's work on packets follows the node's own load |
| The loops' wait for a core is not what is compared | On shared cores the busiest node waits most, and would be shunned for it |
| A difference, and not a ratio | The first try wanted twice any peer's loss, and missed a node whose peers shared their cores too |
| Its loops are busy or lack a core for 60% of the time | A real-time task took a quarter of each of one machine's eight cores, at 30,000 a second. With no move at all, p99 was 39 ms: its loops ran for 25% of the time, and waited for 33% |
| No peer is shunned, away or idle beside busy ones | It still carries most of its share, so three or fewer would do no better. [Shunning by steal](unequal-machines.md) once took two nodes from most cells |
| All that lasts for 1.5 s | Nodes on one host notice a common loss at different moments |

With 4 and then 12 busy programs on its core, the node was then shunned once, and the median stayed at 23 to 31 ms. **The rule has not been timed on a machine that is near its limit, nor with real steal.**

## What it costs

- A thread, and two sockets for each peer of the cell. Under traffic that thread writes 40 times a second to each, outside the packet budget.
- A read of a few files in `/proc` twice a second.
- A small machine starts some seconds later, and holds its whole heap.
- A leader whose loops all hang is replaced after 3 s, where it took a quarter of a second.
- Probes no longer see a queue in the main connection, or its loss alone. Heartbeats still do.

## Left

- **The tests still need `--steady-leaders`.** Six of their classes passed twice without it, on three cores of a busy host. But in the run whose logs we read, one node was given up as silent and another was shunned as late.
- **Two ways remain in which an overload moves leaders.** With drawn workloads on five machines, nodes were shunned as late in 4 of 7 runs of `3d387ffe`, and in none of 21 since. But in one a node was shunned for a slow store, whose measure includes its backlog.
  In another a cold leader stepped down from some groups, saying that its disk had stalled, while the disk was busy for a sixth of the time. That is `LeaderFitness.mustStepDown`, after 2.5 s in which its log had a backlog or finished no write. It was [probably a late checkpoint](bugs/late-checkpoint-deposes-a-leader.md).
- A collection or a host that stops a whole process for 250 ms still costs it its leaders. Nothing tells that from a freeze.
- Of two machines that lose their CPU alike, at most one steps back, unless they are so starved that even their probes are late.
- A machine that is only slower than its peers is never shunned. That is the directory's business.
- During an upgrade, a node of an earlier build still answers from its loops, and so may look late beside the others.
