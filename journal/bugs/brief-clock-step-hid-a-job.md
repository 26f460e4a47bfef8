# `audit` missed a step that was put right, and any step among admin calls

**Found by** a tester, who tried to break [the first fix](clock-step-hid-a-job.md).

**How it showed.** The clocks were ten minutes behind for seven seconds. `audit` listed two of a job's three transactions, and `undo --label --apply` undid two. With the clocks left behind, `audit --only admin` left out a call. All exited with 0.

**Cause.** The commands judged only the cuts that they were given, and a reader that is behind skips cuts. Admin calls were chosen by their times, with no check at all.

**Fix.** It has three parts.

1. The stream never skips the cut before a step back, nor the one after. That costs one more page for each term of the first shard's leader.
2. A step can be shorter than the second between two cuts, or fall where no cut could be taken. So each wanted transaction must also have landed on that side of `--since` and `--until` on which it is dated, give or take ten seconds. The stream starts at `--since`, which places them on that side. For `--until`, a second stream that starts there is read for one cut.
3. Each node notes in its trail when the median clock goes back, and `audit` judges each trail as it does the cuts.

| Option | Why not |
| --- | --- |
| Skip no cuts | A day of an idle feed would be 86,400 pages |
| Judge only the order of a trail's calls | They may be hours apart, so a call that is dated ten minutes early is still in order |
| Compare each call's time with the node's monotonic clock | It needs a first reading that is right, and a node starts with its own clock |
| List a doubtful transaction, and exit with 0 | `undo` would then reverse one that the operator may not mean |

**The cost.** A transaction that took over ten seconds, across an end of the span, cannot be told from a misdated one. The command then fails and names it. After a leap ahead that was put right, an audit whose `--since` lies within the leap fails for as long as the trail keeps that note.

A clock that was always behind and is then set ahead looks like a pause, and is not noticed. Neither is a step of under five seconds.

**Tests.** `ClusterStreamTest.aReaderThatIsBehindIsGivenTheCutsOnBothSidesOfAStepBack`, `ClockStepsTest`, `WrongClockTest.aNodeTellsOfAStepBackOnlyIfAMajorityTookIt` and `RetiredAuditTest.aStepBackFailsOnlyAnAuditWhoseStartItCrosses`.
