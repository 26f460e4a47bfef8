# When a convoy's leader is lost under load

**The problem.** One node leads all 320 groups, so its loss stops every booking, and its deputy takes over with a backlog and with code that it has never run. [The prototype](convoys.md) lost 4 s.
The targets at 30,000 a second are that no call without a rival waits over 1 s, and that p99 is under 100 ms within 3 s.

## Where the time goes

Each figure is when the last group had got that far, in ms after the fault, from counters that were sampled every 10 ms (simulated) or 25 ms (processes). Links are 2 ms apart.
The limit counts a round trip and a sync as 4 ms for each step: the vote, the term's first entry, the reports and END, JOIN, and the booking. The pre-vote adds 2.

| Phase, after `kill -9` | Limit | Simulated, before | Simulated, now | Processes | Processes, compiled early |
| --- | --- | --- | --- | --- | --- |
| The loss is noticed | 1 | 10 | 10 | 168 | 136 |
| All are elected | 7 | 50 | 20 | 192 | 161 |
| The old convoy has its end, and all serve | 17 | 80 | 60 | 317 | 235 |
| The next convoy admits | 21 | 310 | 60 | 394 | 260 |
| The last call has waited for a credit | | | | 2,918 | 1,185 |
| The longest booking; on processes, the worst second's p99 | 25 | 96 | 72 | 709 | 342 |
| Bookings that took two rounds | 0 | 316 of 1,000 a second | 0 | 51 | 20 |

The simulator had 310 groups before, and 70 after. Half of the groups and the last are within 50 ms of each other in every phase of these runs, so there is no long tail, unless [a vote is split](#one-split-vote-stops-all).
On processes the first 110 to 140 ms pass before any peer sees the connection close. We take it that the kernel first frees the dead process's memory.

A frozen leader is found after five probes, 250 ms. The longest simulated booking then took 382 ms before. Now it takes 271 to 314 over eight seeds, and 253 to 327 if the leader is cut off. A planned move takes 45 to 83.

**So the protocol was near its limit, and the cost was cold code and the backlog.**

## What each change gains

| Change | Why | Gain |
| --- | --- | --- |
| The first in line stands at once, silence is told to every loop at once, and a voter answers again a candidate that asked too early | Each waited for a tick of 50 ms | Elections end 30 ms sooner after a kill, and 90 after a freeze (simulated) |
| `Takeover`: the convoy forms when the last group is there, and submits wait for it | It formed 250 ms later, so the whole backlog took two rounds on one node | No booking takes two rounds (simulated) |
| `TrainedClasses` and eager compiling | See below | The table below |
| `Deputy` keeps the key filters filled | A follower had none, and filling reads every key | Not measured by itself. The runs had little data |
| With two nodes lost, elections scatter, and the directory spreads the cell about 1 s after the loss | One node did two rounds for everybody for 3 s or more | Three nodes lead 0.3 s after a loss that includes the leader (simulated) |
| A cell is gathered again only once its nodes have caught up, and is spread while one is down and another is behind | No convoy can form until then | The second half was added after the runs below, which showed the need |
| A leader that is full at a load which it has carried easily gives way to its deputy | A neighbour or a quota never shows as steal | Only unit tests. See "Not shown" |

## A warm deputy

| Option | Verdict |
| --- | --- |
| The deputy leads briefly after each start | Under load that is the same cold spell, at another time. Not built |
| It rehearses on a scratch node in its own process | Other classes would fill the type profiles. Not built |
| Training that includes convoys | Needed, and not enough: the JVM compiles a trained method only once it is called |
| That, with `AOTCompileEagerly` and `SkipTier2IfPossible` | Nothing for a follower. A method waits until its classes are initialized, and a follower never touches a leader's |
| That, and the training's 6,100 classes are initialized before the start | Better. But a method whose last class comes while it waits for C1 never reaches C2 |
| **That, after the start, a class each millisecond** | **Chosen.** It takes 7 s in the background, and some 9 s of a core. Two of the JVM's flags are experimental or diagnostic |

`tools/faults.py FAULTS --cold --warmup 20 -- --rate 30000` on one 32-core machine, alternately, with trained nodes of eight loops. Each figure is one second's p99 in ms, from the second of the fault, and each row is one run.
Both builds had the other changes, apart from the two that are said to be later. No answer was wrong. The host kept the cores waiting for 20 and 21 s in the two runs marked †, and for 1 to 6 s in the others.

| Fault | Trained | Compiled early |
| --- | --- | --- |
| The leader is killed | 83, 709, 664, 391, 32 † | 104, **342**, 67, 51 |
| Again; with all classes initialized at once | 1,491, 2,392, 2,359, 157, 94 † | 358, 434, 257, 40 |
| Methods compiled on the busiest node in the next 6 s, by C1 and by C2 | 2,255 and 1,558 | 696 and 470 |
| It is killed with one other node | 106, 979, 1,008, 1,106, 893, 528, 100 | 93, **418**, 139, 93, 183, 94 |
| The worst second after those two have returned | 173 | 154 |
| It is told to stop (all classes at once) | 123, 582, 336, 39 | 128, **367**, 46 |
| The first four seconds of a cold start, four runs | 733, 537, 187, 59; 586, 395, 114, 64; 590, 346, 67, 85; 680, 418, 63, 100 | 618, 432, 95, 59; 684, 424, 55, 53; 457, 94, 82, 90; 461, 232, 142, 100 |

With no fault, p99 was 42 to 139 under a run's first leader, and 26 to 74 under the next. That is unexplained, and it is why a cold start does not stay under 100 from its fifth second. Four of the eight runs shed nothing at all, and the others had a second fault.

## What went wrong

### One split vote stops all

In one run the deputy lacked the last entries of 65 groups. A voter with longer logs stood beside it, there were 478 elections, and the last ended after 1,166 ms. No group can serve before all have reported, so all waited.
We take that for a split vote, after which a member waits 0.5 to 1 s. A longer log now gives the deputy two ticks' start, and holds back once it has been asked for a vote.
A simulated scene of that took 1,026 ms before, and now takes under 500, with one election for each group. The change has not been timed on processes.

### A second failure meets a node that is still catching up

Catch-up sends 1.3 times the writes, so it lasts three times as long as the outage. The runs struck again 9 to 14 s after a return, and so lost their spare voter, or their majority:

| Second fault, compiled early | p99 |
| --- | --- |
| The next leader is frozen. No convoy can form | 1,262, 999, 627, 420, 205, 64; and 1,221, 1,163, 963, 836, 684, 598, 444, 336, 73 |
| Two followers are killed. Nothing commits until the third has caught up | 4,588, 3,604, 3,883, 3,998, 3,965, 268 |

Without early compiling, 56,101 bookings were shed in one run of the first kind. **This is now the largest gap.** A faster pace for a gathered leader, going by `Loop.fullness`, is the next thing to try.

### Found on a starved machine

- **A cold leader was shunned as late, and then its deputy.** It is bound to be later than idle followers. A busy node of a gathered cell may now be 150 ms late, unless even its quickest answers are.
- **With its preferred zone unfit, a cell went round the other three nodes,** twenty terms in twelve seconds. No node outside the zone was eligible, so each look chose the deputy.

A wrong design: a node that was behind said that it formed no convoys, unless it knew the cell to be gathered. After a crash it had forgotten that, and spread the cell. It now lists itself among the unheard.

## After five reboots

With trained nodes, 320 groups, and twelve cores that others kept full, a write was answered 14.7 s after `cluster up` was typed, in one run. The command took 4.4 s to launch the nodes, and they took 2.7 s to open their folders.
The directory asked for the list 5.8 s later, of which its search and its wait for acquaintances are fixed. The rest took 1.7 s. Compilers used half of the CPU. Nothing was changed for this, and that run was without early compiling, which competes for the same cores.

## Not shown

- A frozen or cut-off leader as a process's first fault, on processes. Those runs met the gap above.
- A starved leader on processes. Stopping one for a third of the time left p99 at 48 to 148 on 32 cores, so it rightly stayed. With steal, the simulated cell moves after 3 s.
- Separate machines, TLS, which the training still lacks, and a replacement of 4 GB.
- A gathering's deputy that leads other groups gets no `Takeover`, since their submits would wait too.
- The stall of 7 s in [the first timed run](convoys.md#what-it-gains) did not recur in eight runs. No transaction took two rounds in it, so no block was stuck. That leaves the leader's store, the client and the host.
