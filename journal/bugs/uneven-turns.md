# A key's line took 5 s, where 2 are promised

**How it showed.** One key was read and written by functions that took 5 and 110 ms in turn. The readers that were let in waited 3 to 5 s, for good.

**The causes.** `Line` predicts a newcomer's wait from the mean turn. It clipped long turns, so that one slow second would not make a key look slow, and so it underrated a key whose
long turns keep coming. And a slow function loses its first turn, and its retry joins at the head of the line, where no earlier forecast has counted it.

**The fix.** A long turn counts in full once such turns have recurred for two periods of 2 s. The time of a reader that joined at the head counts as part of the turn before it.

**The tests.** `SaturatedKeyTest.slowTurnsThatKeepComingBetweenFastOnesCountInFull`, and `HotKeyOverloadTest.aLineOfReadersDrainsInAboutTwoSecondsHoweverUnevenTheirTurnsAre`,
whose median wait is 3.0 s without the second change and 2.0 s with it.

**What it cost.** Such a key refuses its excess sooner. With these two changes the median wait was 1.7 to 2.1 s on a busy machine, but the longest was still 5.1 s.

**The longest wait.** A forecast is made once, and is wrong while the pace is still being learnt, or when retries go ahead. Each pass now makes it again for those who wait, and refuses a reader as soon as it would be
served too late (`Turns.refuseIfLate`). In three runs on real nodes of a busy machine, the longest waits were then 2.1, 2.2 and 2.5 s. The test is `HotKeyOverloadTest.noReaderWaitsMuchOverTwoSecondsFromTheStartOfAnOverload`.
The cost is that a refusal may come after a wait. A short line that has merely stood still refuses nobody, since it may drain at once.

**A bug in that fix.** It also refused the tail of a burst that would have drained by itself, so on a busy machine `OutcomesTest.rivalsThatReadThenWriteAllGetThroughAndLoseNoUpdate` failed.
A line now refuses those who wait only once it has refused a newcomer. `LastingOverloadTest.aBurstOfReadersThatHasBeenLetInAllGetsThrough` fails without that. Its burst has 40 readers, since of 60 a few were refused before these changes too.
So a burst can still wait over 2 s, which is a known issue: its readers can either all be served or all be answered in time.
Refusing without waiting for a newcomer was run again later. It cut the longest wait of a burst of 100 from 3.0 to 2.3 s, by refusing 73, but failed the test above and `slowFunctionsGoOnCommittingAndTheirExcessIsRefused`.
Refusing only in a line that is half as long again as its patience passed those, but refused 42 and left the longest wait at 3.0 s.

**What failed.** The first change alone left a median of 4.2 s on real nodes.

**A second reading.** By reading, nothing was found.
