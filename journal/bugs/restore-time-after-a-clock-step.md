# `restore --time` took a later cut after a clock had stepped back

**How it showed.** A tester of backups suspected it from the code, and a simulation showed it.

**Cause.** It took the last cut with an early enough time, even if later times came before it.

**Fix.** If a full backup's cuts pass that time twice, the restore names both cuts and stops.
That missed a step between two full backups. So it also stops if an older full backup ends at a later time than the cut, or if the rows hold a transaction from after the time that was asked for.

**Not chosen.** Taking the first would silently undo too much after a clock had leapt ahead for a moment.

**Cost.** The operator must choose. A transaction that was dated in the future has the same effect, until that date. `--time` reads the shards' rows once more.

**Tests.** `RestoreTest.aTimeThatTheClocksPassedTwiceIsRefused` and `soIsOneThatTheyPassedTwiceBetweenFullBackups`.
