# Peers judge a node

Probes have since got [a thread of their own](busy-is-not-sick.md).

**The problem.** Every booking needs several leaders, so the worst node sets everybody's wait. One node that sent 100 ms late took p50 from 22 to 217 ms for as long as that lasted, and a frozen one stopped bookings for 1.6 to 1.9 s.
Only disks were watched: by two detectors, two rules in the leader, and two messages for each group.

**The design.** One `HealthMonitor` in each node probes the nodes that share its groups, through the same connections and loops as a booking.

| Choice | Instead of | Why |
| --- | --- | --- |
| A node decides that it is shunned, from its peers' accusations | The directory decides | It needs no group's majority, takes one message, and leaves nobody to disagree |
| Each peer is compared with the median of the others | A fixed limit | An overload, or a sick accuser, makes all look alike |
| Lateness is counted above the process's best round trip | The round trip | A far region would be sick |
| The lower of two loops' lateness | One loop's | By reading: one hot collection would get its leader shunned, and then the next |
| Losses are TCP's count of resends | Lost or late probes | TCP loses no probe, and only about one loss in twenty is long enough to show |
| The median of seven periods of 300 ms | A mean | One pause of the collector would move a mean |
| A leader is replaced only when most voters find it silent | Each voter by itself | By reading: one broken link would have that voter give up on its leader at every tick |
| Voters then ignore its entries | A leader that hears nobody steps down at once | A deaf leader keeps its followers loyal. But a short blackout would depose every leader |
| Silence must be twice the longest recent gap | A fixed 200 ms | That caused about 40 false elections in a prototype's cold start |
| An idle node probes every 2 s | Always every 50 ms | Probes would be most of an idle cluster's traffic, and of the simulator's time |
| Each ping is answered at once | The next ping carries the answer and the time that it was held | Twice the messages, but no clock's rate matters |

The store's old comparison, and its rests, are now one more measure in `PeerComparison`. What stays in the group is what concerns its majority: a follower still tells its leader that its answers wait for its log.

**What failed first.**

- In a simulation where all five paused at random for 100 to 400 ms, each of eight seeds shunned one to four nodes: a node that is picked twice in a row looks late for two seconds. Where the other peers have lately paused too, it now takes 250 ms. Twelve seeds then shunned none.
- Shunning a node with a slow log cost more than the log did: two seconds with a p99 of 381 and 272 ms. The word to the successor waited for that log, though it promises nothing about it. Sent at once, the worst second had 90.
- With only the nodes mended, a cut still cost 2 s and a freeze 1.3 s. The rest was [the client's](leaving-a-node.md).

**On processes.** Five nodes and the Java client on eleven cores of a busy machine, data in memory, three zones 2 ms apart, 100 collections, 4,000 bookings a second. Without a fault p50 was 16 to 22 ms, and p99 23 to 45.
Every booking committed, and a scan at the end agreed with every answer. Each figure is one fault, in ms.

| One node, for 8 s | p50 and p99 from 3 s on, before | After |
| --- | --- | --- |
| sends 100 ms late | 216, 420; 222, 424 | 18, 39 |
| runs for 25 ms of every 100 | 54, 174; 100, 248 | 18, 28 |
| loses 5% of what it sends, by the injected fault | not run. Its first two seconds had a p99 of 424 and 411 | 18, 26 |
| syncs 200 ms late | not run. Its first second had a p99 of 26 and 42 | 18, 28; 22, 33 |

| Longest wait, for a fault of 4 s | Neither change | The client's alone | The nodes' alone | Both |
| --- | --- | --- | --- | --- |
| Frozen | 1,935, 1,623 | 1,738 | 1,323 | 753, 558, 631, 532 |
| Cut off | 2,050 | 2,063 | 2,041 | 556, 697, 1,209 |
| Deaf | 4,329 | 4,976 | 2,068 | 678 |
| Mute | | 2,062 | | 537 |
| Two frozen | | 2,052 | | 759 |
| Two cut off | | 4,160 | | 664 |

The later runs with both were at 5,000 a second. The cut of 1,209 came seconds after an overload, whose pauses had made the nodes patient. The nodes' change alone did not yet tell clients that a node is unfit. The aim of 300 ms is missed: silence takes 250 ms at the least, and more after a pause of the collector.

**No false alarm.** At the lowest priority on a machine with three times as many runnable threads as cores, two minutes at 1,500 a second shunned nobody, with a p99 of 422 ms. There were seven more elections than groups.
A cold start that was overloaded for 15 s, with waits of 9 s, shunned nobody and had no extra election. Each was one run.

**What it costs.** Under traffic, 40 small messages a second to each peer. A shunned node's share of the leaders goes to the others, so one costs a fifth of the ceiling while it lasts.

**Limits.**

- One or two running nodes that move far away are shunned until they restart. A node that is late from its first second is taken for far.
- Injected losses imitate TCP. The kernel has dropped packets only for a lone connection, by a socket filter: at 5%, `PacketCounter` gave 44 resends in 1,461 packets, and over 1% in every period. No cluster has run on such a link.
- Where other nodes pause for 200 ms or more, a node that is under 250 ms late is found only if [all its answers are 30 ms late](failover-time.md).
