# After the time stepped back, `audit` missed transactions

**Found by** a tester, with clocks that were set back.

**How it showed.** `audit --since` listed none of a job's transactions, and exited with 0.

**Cause.** `CutSearch` halved a feed whose times were not in order.

**Fix.** Each cut names the last one that may have a later time: that before a step back, or before its leader's term. The search follows those links, and halves only up to the earliest stretch that passes the time. That costs one request for each term that the feed spans. Cuts from before cluster version 17 are still taken to be in order.
Keeping the highest time so far in each cut was rejected: one leap ahead would have spoiled every search until that date.
A transaction that landed while the clock was behind is dated outside the span, so `audit` and `undo --label` fail if they see the time go back across an end of it. A reader that is behind skips cuts, so it can miss a step that was put right within a few hundred entries of the feeds.
Admin calls are now dated by the median clock.

**Test.** `ClusterStreamTest.aReaderThatGivesATimeMissesNothingOfItHoweverTheClocksWentBack`, `ClockStepsTest`.
