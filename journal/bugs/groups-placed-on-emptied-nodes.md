# Groups were placed on nodes that had started without their disks

**How it showed.** In a trial of the manual, a cell's five disks were emptied for a minute, and then put back. In one of four tries, fifteen of its 18 groups elected a leader, and a node stayed unconfirmed, waiting for all five. One member had been paused meanwhile. No logs were kept.

**Wrong guesses.** That the paused member, or a run of the emptied processes, had left a fence or a connection behind. With even cells, 120 simulated seeds of that scene all recovered. So did 120 that put the disks back one by one, beside a member that woke, and six rounds on ten real processes.

**Cause.** "Waiting for all five" is what a group shows when no member holds any of it. So the three were not among the groups on those disks.
An emptied node reports like any other, and its cell looks idle, so the directory moved groups there and created collections there. Those served, on the new disks. Putting the old disks back, as `status` advises, then threw away every copy of them.
They refused work and gave no wrong answer, but their confirmed writes were gone unless the operator had kept both sets of folders.

`EmptiedCellTest` shows the same status by both ways, a move and a creation. That the first sighting was a move is inferred from the symptom.

| Rule | Verdict |
| --- | --- |
| A node with a group that is known to be lost stops reporting | It would be replaced after ten minutes, and one lost group would stop all placement on five nodes |
| Its report says so | A new form, and the loss is known only once all five have started. Groups could arrive before that |
| No move to a cell with a group that has not reported for three periods | A quick restart leaves time for several swaps |
| **No group goes to a node in a new run, until each of its groups has reported a leader since** | Chosen (`RestartedNodes`). The directory already learns of each run, so it needs no message and no timer |

**Cost.** After a reboot, a node gets no group for up to one period of reports. So does one that has ever been rebooted or moved to, after the directory's election. While one of its groups stays without a leader, it does not take a dead node's groups either.

**A first version still lost writes.** It only preferred other nodes for a new collection, since otherwise one group without a leader would have stopped all creation. After a power cut every node is in doubt, and three of six new collections went to the emptied cell.
Now the directory's own members are never in doubt, so there is nearly always somewhere to go, and a creation waits unless three of its founders are trusted. For a period of reports after a power cut, all new collections go to the directory's cell.

**Tests.** All three of `EmptiedCellTest` fail without the fix.

**A second gap,** found by reading. Up to two of the directory's members may be empty themselves. They and a third emptied node could be a new group's majority, if another of the directory's members was silent or full.
Now a creation also waits if it would take a node in doubt, and three founders in all have a group with no leader since their runs began. Beside a silent member of the directory, that can hold creations up for as long as such a group has no leader.
`CreationTest.twoOfTheDirectorysMembers…` fails without it.
