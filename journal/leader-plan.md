# One planner decides who leads

## The problem, and how we knew

Three controllers moved leaders, and each reacted to load that the others had moved:

- A node shunned itself for steal, and readmitted itself when the others lacked room.
- A half-busy leader passed groups to a deputy, and gave them back sooner.
- The directory gave a late, busy or once shunned node a smaller share, and gathered cells by their load.

On separate machines with no fault, 31 of 100 and 7 of 25 were shunned, although none of the 25 lost over 0.3 cores. Steal is counted against the CPU that a machine wanted, so a small idle one passed 35% easily.
In a test, three bad hosts were shunned by turns for as long as their steal wavered. Neither [shunning by steal](unequal-machines.md) nor [gathering by load](gathered-leaders.md) had shown a gain in p99.

[Convoys](convoys.md#piece-5-who-leads-and-how-fast) needed the opposite of all this: one leader, one deputy, and a move of all groups at once.

## The design

| Who | Decides | From |
| --- | --- | --- |
| `NodeHealth`, `Evacuation` | That this node is sick, and hands its groups to the first sound voter | A stalled disk, or most peers' accusation |
| `LeaderPlan`, a pure function | Each group's home, and a cell's order | Loads, zones, health, and capacity: loops less a minute's mean steal |
| `CellShape` | Whether a cell is spread, gathered on one node, or led by role | The machines, and whether gathering pays |
| `PlannedHandover` | Only when the planned leader is ready | How that node follows |

No input of the plan depends on who leads, apart from the loads of a node that is out. That is why it comes to rest.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Where the plan lives | Events of the catalog, which are never dropped; a row for each cell; only in the leader's memory | **A row,** `Lead`, with the order and the homes that differ from the catalog's. Memory alone would lose every home at an election of the directory. Before version 15, past 2,000 homes, for a moving group and for an operator's order, homes are events as before. That is the same code with no room in the row |
| Who gets the row | Every node; only its cell | **Its cell.** Others guess the catalog's home, and are redirected once. Peers share it while the directory is away, or two versions would pass a group to and fro |
| Capacity | Lateness and busy loops, as before; loops less steal | **Loops less steal.** The first two rise with what a node leads. The price: a slow CPU that shows no steal keeps its share until it is sick |
| When load excuses lateness | Whenever the node's own loops are busy, as planned; only if its peers' are too | **The second.** A gathered leader is excused only when it is so full that its cell will be spread. Loops are timed by the clock, so a node that is starved of CPU looks busy, and the first would never shun it |
| A sick node's rest | Fixed, as planned; doubling | **Doubling stays.** `ShunningTest` has a node that is sick only while it leads, and allows five spells where a fixed rest gives about nine. It is three lines, and reacts to no load |
| Going home | Only on a plan that is newer than the term, with the plan's budget as the warm-up; by itself, over half a minute | **By itself.** A restart then needs no directory and writes nothing. The back-off for fragile work stays too. What went is all that looked at load |
| Finding a dead node | The directory's 15 s; the peers' 2.5 s | **The peers'.** Reports name the unheard, so the plan can replace the deputy of a zone's loss about as quickly |
| Which transactions could fuse | Count them while spread; gather, and count those that do | **Gather and count.** It needs no second copy of the rule. A load that does not fuse is tried three times |
| When a leader is full | 70% of its busiest loop, as planned; 90% | **90%, a guess.** A free loop takes small turns, so it looks busy long before it is full |
| Two followers in bulk | A beat of 4 ms for the last two | **Not built.** They are gateways too, and the majority would always be the same three |

## What was deleted

`Shunning`'s steal, claims and limits of strain, the deputy and its haste in `ConfigChanger`, `NodeSpeeds`, the measure of lateness, and gathering by load for machines with several loops.
`LeaderPlacer`, `HomeAssigner`, `LeaderBalancer`, `LaneLoad`, `LeaderNodes` and `Gathering` became `LeaderPlan`, `Lanes` and `CellShape`. The rule for evening out a lane is unchanged.
The code did not get shorter: gathering, the row and the pace took the room that this made.

## Measured

In the simulator, with five nodes and 40 groups (`WhoLeadsTest`). These are the tests' bounds, in simulated time.

| Case | Result |
| --- | --- |
| The gathered leader is killed, frozen or cut off | One node leads all within 1.2 s, and keeps them when it is back |
| The same with no directory, when the deputy lacks the last entries (`FailoverTimeTest`, 24 seeds) | The deputy leads all 60 groups within 1 s |
| It is told to stop | 0.3 s, with one election for each group |
| It loses a third of its CPU | 4 s |
| Three hosts lose 40 to 55%, by turns, for three minutes | Nobody is shunned. In a spread cell 11 groups moved, each once |

On processes, five nodes with `--convoys` gathered before the load began, and every answer of one run at 500 a second was right. That machine was too busy to time anything.

With default settings at 30,000 a second, on one 32-core machine, alternately. The later build also has other work, so this shows no gain of the planner's by itself. Nothing was shed, and every answer was right.

| Build | p50 and p99, ms | CPU for a booking, ms | Steal, cores |
| --- | --- | --- | --- |
| `bfdb3d2d` | 27.7/49.5, 28.1/65.9, 20.3/38.4 | 0.394, 0.376, 0.310 | 0.07, 0.56, 0 |
| With the planner | 34.2/67.3, 22.1/41.2, 20.6/40.8 | 0.361, 0.309, 0.307 | 1.92, 0.01, 0 |

So it costs nothing that three runs can show. Neither 60,000 a second nor the faster paces were timed here.

## The ledger's pace stays

`LedgerPace` was to go. Without it, two mixes of `LastingOverloadTest` commit exactly 40 times in their worst ten seconds, and the test demands more. Twelve seeds gave 40 to 49, so the test's own seed is the worst of them.
That is no reason to lower a limit, and the pace was left in. [The deletion](experiments/no-ledger-pace.patch) is kept as a patch.

## What failed

A test gives the planner random clusters with constant loads, steal and faults, and demands that it comes to rest. It found three mistakes:

- A new term of the directory took a node that had yet to report for a sound one with a whole machine, and moved 44 groups. Nothing is shared out now until all have reported or are silent.
- A smoothed load began at zero, so the groups of whichever node had reported twice looked busier. It now begins at the first report.
- One rule counted a sick node's groups where they were led, and another at their home. Each undid the other's move every five minutes. Both now count alike.

A wrong guess: that wavering steal would cause no move after the first minute and a half. The mean approaches its value slowly, and crossed a threshold once more after two.

## Not known

- None of this has run on separate machines, so the gain there is reasoned.
- A machine that loses most of its CPU in a spread cell now sheds load over about a minute, and keeps a share. Before, it led nothing within seconds. For p99 that may be worse.
- On a machine with three times as many runnable threads as cores, a cold gathered leader was shunned as late, and then its deputy. Its loops waited for cores, and did not look full. The limit of two ended that.
- A leader that cannot form a convoy does not spread without the directory, and the deputy is not warmed up.

## On real processes, by a tester

Five nodes without convoys carried 200 or 300 bookings a second on an overloaded machine. A node that was paused, late, stopped, or whose log was slow or hung, led nothing within 6 s, and had its leaders back within 33 s. No term then changed in 15 s.
Leaders followed a preferred zone, and left it when it died. A join and a drain worked among mixed builds.

**A directory of 0.3.0 takes the earlier build's nodes for late,** once three nodes run this one. Those report a lateness of 0, which becomes its median. It then gives the other two nodes' homes away, unless some node is 30% busy: they led 1, 0, 22, 8 and 20 groups.
After the last restart and finalizing they led 9 to 12 each. Measuring lateness only for that build's sake was not worth it, so the upgrade's page says what to expect.
