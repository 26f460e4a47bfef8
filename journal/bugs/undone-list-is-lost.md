# A full disk lost the list of undone transactions

**How it showed.** A tester of backups gave `--undone` a full disk. The restore failed with the cluster open, and a second run was refused.

**Cause.** The list was flushed after the restore had ended, and never synced.

**Fix.** The list and its folder are synced before any group opens. If that fails, the same command goes on and writes the whole list.

**Cost.** Two syncs.

**Tests.** `RestoredNamesTest.aRestoreThatCannotSaveItsListGoesOnWithTheWholeList`.
