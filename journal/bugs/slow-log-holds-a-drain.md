# A slow log held a drain up for good

**How it showed.** A tester slowed the fsyncs of real nodes. With one of seven logs at 3 s, or all of six at 1 s, a drain never ended, and no log had a warning. Nothing was lost.

**The causes.** Such a log has not [stalled](../sick-nodes.md), so the directory uses its node. But each step of a move had a limit that was made for fast disks. The last three came to light in the simulator.

| Step | What stopped it | Now |
| --- | --- | --- |
| A newcomer gets its vote | A round of catching up had 5 s, and takes two fsyncs or more | 20 s, while it says that its log is slow |
| A change must be able to commit | A follower with a slow log and one that had stalled sent the same note, and neither counted | The note says which. A slow one counts if it has answered within 5 s |
| The leader refreshes its placement | The directory's answer had 2 s | 15 s |
| A leader that must leave hands over | It found no successor, or gave up after 1 s | If most voters are slow it takes a slow one. A try that runs out of time before the successor is told doubles the next one's, up to 15 s |
| The successor is elected | Members stood again before the votes were synced | A member whose last write took 750 ms or more gives an election six times that, up to 30 s |

A node whose log is slow also warns of it. Only a leader that must leave hands over to a slow voter, so leaders stay where they are if all are slow.

**The tests.** `SlowLogDrainTest`. All six of its drains fail without the fix. Its check that leaders stay passes either way. No test checks the warning.

**The cost.** The note has one more byte, in wire 6. A drain may give a group to a slow node when a fast one is free. With slow logs, a leaving leader holds writes back for as long as its handover takes,
and a split vote is repeated later than before. While the directory does not answer, a group that is moving or being born has up to 15 questions open instead of 2.

**Failed attempts.** A longer handover only when the followers said that they were slow missed logs just under that mark. And without the last row, the handover did harm: with 2 s for each sync
the leader went, and its group elected no other in five minutes.
