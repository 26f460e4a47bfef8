# A restart during a restore dropped an old open partial

**How it showed.** A tester of backups suspected it from the code. A tester of the operator's tools showed it on real nodes, once also without a restart, with a retention of outcomes that was set before the restore.

**Cause.** A member drops expired rows at its first save after a restart, or after the horizon has moved. It spares those in the index of open partials, which a restore loads last.

**Fix.** A shard drops nothing until its restore has finished.

**Cost.** None.

**Tests.** `RestoreTest.anOldOpenPartialSurvivesARestartDuringItsRestore`.
