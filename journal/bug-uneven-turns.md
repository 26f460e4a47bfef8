# A key's line took 5 s, where 2 are promised

**How it showed.** One key was read and written by functions that took 5 and 110 ms in turn. The readers that were let in waited 3 to 5 s, for good.

**The causes.** `Line` predicts a newcomer's wait from the mean turn. It clipped long turns, so that one slow second would not make a key look slow, and so it underrated a key whose
long turns keep coming. And a slow function loses its first turn, and its retry joins at the head of the line, where no earlier forecast has counted it.

**The fix.** A long turn counts in full once such turns have recurred for two periods of 2 s. The time of a reader that joined at the head counts as part of the turn before it.

**The tests.** `SaturatedKeyTest.slowTurnsThatKeepComingBetweenFastOnesCountInFull`, and `HotKeyOverloadTest.aLineOfReadersDrainsInAboutTwoSecondsHoweverUnevenTheirTurnsAre`,
whose median wait is 3.0 s without the second change and 2.0 s with it.

**What it cost.** Such a key refuses its excess sooner. The 2 s remain a forecast: on a busy machine the median wait was 1.7 to 2.1 s, and the longest 5.1 s.

**What failed.** The first change alone left a median of 4.2 s on real nodes.

**A second reading.** By reading, nothing was found.
