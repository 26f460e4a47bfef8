# `audit` misses a step of the clock across a restart

**Found by** a tester, who tried to break [the notes of steps back](brief-clock-step-hid-a-job.md). It is still open.

**How it showed.** All nodes were restarted with clocks that were ten minutes behind. An operator shortened a retention, and the clocks were put right. `audit --only admin --since` left that call out and exited with 0, in both of two runs. Without the restart it reported the step. On `landfall dev`, the audit of writes and `undo --label` did notice it.

**Cause.** `MedianClock` compares each time with the one before, in memory. A new process has no earlier time. The order of the trail shows the step only if the call before it was recent.

**Why it is open.** It was found too late to test a fix on real nodes, so none was tried. A fix must compare the first agreed time with one that outlives the process.

| Option | What stands in the way |
| --- | --- |
| Compare with the trail's last line | `audit` already does. That line may be hours old |
| Save the time every few seconds | An idle node would then write for ever, and its folder would have a new file |
| Compare with the time of the last cut | Only the members of one ledger shard have it, and only while the feed is on. This seems the best way |

A step back of under five seconds cannot be told from clocks that differ, and a step ahead looks like a pause. The known issues now name those too.

**Test.** `WrongClockTest.knownIssueNoNodeTellsOfAStepBackThatAllTookWhileTheyWereDown` is an expected failure.
