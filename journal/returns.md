# A return that costs less than the outage

**The problem.** After 20 s without a zone of two, five machines [committed less than three had](bugs/return-costs-more-than-the-outage.md). All groups caught up together at 1.3 times the writes, so the two led nothing for over a minute.

## What catching up costs

| Where | Measured |
| --- | --- |
| The node that returns | About 0.5 CPU-seconds for 80,000 bookings, a fortieth of what they cost the first time. We had guessed five times as much |
| A leader's loops | 3 to 7% of their samples, at 60,000 a second and the old pace |
| A leader's readers | 3 to 4 CPU-seconds for 20 s at 30,000 a second. A block is read whole, and from the disk, since the log is written past the cache |

So the slow pace saved little, and the reading is what a leader feels.

## What was changed

| Change | Why | By itself |
| --- | --- | --- |
| One step of 64 KB is on its way from each busy loop, and the next leaves when it is acknowledged. Each tick makes that up to twice the writes | The pace had five thresholds, and none of them looked at the link or the follower | Simulated: two nodes are level in under 4 s after 10 s away, and were not before |
| A node's own groups come first | They are a fifth of what a leader owes it, and each takes work off that leader | Simulated, 200 ms away: it leads while the others still catch up |
| A read is sixteen steps, and is sent group by group | Steps that small would otherwise be a message of 3 KB for each group | Not timed |
| No empty append goes beside each step | Each doubled the messages through MicroRaft | Not timed |
| Entries are decoded out of the reader's buffer, and a block's length is guessed from the last ones' | A block over 4 KB took four system calls and two copies, and all were kept until the last had been read | The readers were full for 2 s at 30,000 a second, and for 8 s at 52,000 before. The runs do not compare well |
| A group goes home when it has been level for three heartbeats, and its home has answered for 3 s | It waited 3 s after it was level, and if it was busy, up to 30 s more | The first handover came 3.5 s after the heal, where it was 5.5 |
| The directory gives back the homes that it shared out | It leaves a group that it has moved alone for five minutes | On one host, a node that had returned led 46 of its 64 groups after 24 s. Now it has all after 5 |
| The directory looks at once when a node is lost or back | Peers report that together. The report that made a majority came within 400 ms of the last look, and the next one 5 s later | By reading, and in `LeaderPlannerTest` |
| Under load, the winner of a lost leader's groups passes them to the voters that were to stand first | A cut reaches one survivor last, and that has the longest logs. On machines one won most in several cuts | Simulated: it leads 17 to 23 of 60 after 1.2 s, where it kept 36 |
| A group is fed at full speed once its entries have waited for 150 ms | That took up to 500 ms, and every idle group counted too | Not timed |

## On separate machines

Five of 8 cores in three zones, with two cut off for 20 s, one run each. Steal was under 0.02 cores. Hosts differed between sittings, and the builds have other work too.

| Build | Rate | First and last group at home, s after the heal | Commits after the heal |
| --- | --- | --- | --- |
| `a9e2ad10` | 30,000 | 17, 44 | The whole rate, on quick hosts |
| `a9e2ad10` | 60,000 | 27, and not by the end | About 50,000 to the end |
| `fc2f70c3`: steps and order | 52,000, which three did not carry | 5.5, 17 | Under the rate for 11 s |
| `c682c539`: cheaper reads, and steps of 256 KB for a node's own groups | 30,000. Two machines were half as fast | 3.5, 9 | 22,000 and 21,000 for two seconds, and p99 near 1,000 for seven |
| `7c0a8c43`: the usual steps for all | 30,000 | 4, 12. One node got back only 30 of its 65 | No second under 26,000, and p99 under 100 after 9 s |

In that last run the cut itself shed 141 bookings, and p99 was over 250 for 6 s. The aims are none, and 3 s.

## A second failure

One node was paused for 20 s at 4,000 a second, on one host that was otherwise busy. Then two others were paused, so every group needed it. One run each.

| The two were paused | Worst second's p99 |
| --- | --- |
| 1 s after its return | 2,834 ms. Commits were under half for 2 s |
| 5 s after | 619 ms, where a first failure takes 420 to 750 |

On machines at 30,000 a second, with `7c0a8c43`, one node was paused for 12 s and two were cut off 4 s after its return. **Nothing committed for 4 s, which is no better than before.** We did not find out where those seconds went.

That run's logs, read later, show that the elections were quick. The first new leaders came 30 ms after the old were found silent. Four shards were then taken over within 0.3 s, but `ledger/0` only after 2 s, and transactions waited as long for the log of `ledger/2`, whose leader had not changed. Two shards changed hands nearly 3 s after the cut.

The simulator shows two ways to lose such seconds. We have not shown that either happened on the machines, and neither is mended.

| Scene, after 12 s away | Every group commits again after | Why |
| --- | --- | --- |
| 20 groups, 2 ms apart, cut when the node is level | 0.4 s | The elections |
| The same, cut 0.5 or 1 s after its return, on three seeds | 1.4 to 1.6 s | Some groups are fed nothing for a second. In the one that we traced, the new leader took the node to hold entry 238, and fed it from there, though it held 237. The guess was corrected within a tick. But `LogCatchUp` forgets a message only when it is acknowledged, so the refused one kept the window shut until `TimeoutTicks.RESEND` |
| One group lacks 300 MB, 30 ms apart | Over 4.5 s | A group gets one full message in each tick unless all are acknowledged, which is 20 MB a second |

The fix to try first is to forget a feed's messages when the follower refuses one. `CatchUpPaceTest.knownIssueASecondFailureStopsCommitsForLongerWhileANodeCatchesUp` has the second scene, and is expected to fail.

No pace can close that window, since the entries must reach the node before it counts. The window has shrunk from three times the absence to about half of it or less.

## What failed

- **Larger steps for a node's own groups.** They cost a quarter of the commits for a second or two, on one host and on machines, and the groups then waited for their 3 s anyway.
- **No warming up for anybody.** A process that had just started got 64 groups within 2 s, and p99 was 2 s for the next four, on shared cores. So busy groups still come back over half a minute to a new process, and at once only to one that has led them.
- **Waiting half a second for other groups to begin together** also held up a new leader whose follower lacked a few entries, and a gathered cell's deputy took over too late. A new leader does not wait.

## Not taken

- **One group at a time.** Each would read every block again. Two classes read a block twice.
- **One pass for both nodes of a zone** would halve the reading, but keeps the two in step.
- **Readers at a low priority.** A read that is starved for 5 s marks the node as stalled.
- **Closing a black-holed connection sooner.** By reading, a link gives its connection up after three unanswered pings, and each new attempt lasts a second. So no back-off of TCP's outlasts a long cut, and the first answers came within about a second of the heal.

## Left

**The first read of the log.** The first two seconds after a heal are still the worst. The readers then spend up to a core in `pread`, before much is sent, since a node's own groups lie all over what it missed. On one host, 400 MB cost 1.1 s more when they went into memory that had never been used.

**A slow machine leads as much as a fast one,** and with three left it sets the rate. Its busy share over its load is no measure of its speed: a loop with less work takes smaller turns and stays nearly as busy, so a node that was relieved would look slower still. That needs the CPU time of a fixed piece of work in each report, and was not built. `LeaderPlannerTest.knownIssueAFullNodeThatShowsNoStealKeepsItsShare` is expected to fail.

**Homes are given back only within one term of the directory,** and only once the node has reported. The directory itself goes home after 3 s. We take it that a lost report is why one node got back half of its groups in the last run. The weighings made up for it from 25 s on.

**A group's load** is its messages over its leader's whole period, so one that has just been won looks lighter than it is. The directory may then give that node too much, until the next weighings.
