# `restore --time` took a later cut after a clock had stepped back

**How it showed.** A tester of backups suspected it from the code, and a simulation showed it.

**Cause.** It took the last cut with an early enough time, even if later times came before it.

**Fix.** If a full backup's cuts pass that time twice, the restore names both cuts and stops.

**Not chosen.** Taking the first would silently undo too much after a clock had leapt ahead for a moment.

**Cost.** The operator must choose. A step that falls between two full backups is not noticed.

**Tests.** `RestoreTest.aTimeThatTheClocksPassedTwiceIsRefused`. `RestoreTest.knownIssueATimeThatTheClocksPassedTwiceBetweenFullBackupsTakesTheLaterOne` shows what is still open, and is expected to fail.
