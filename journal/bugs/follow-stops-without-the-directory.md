# `backup --follow` stopped while the directory had no majority

**How it showed.** The fixer of backups found it by reading. Transactions go on without the directory, and none of them reached the backup. That had been so since backups were built.

**Cause.** The follower waited for a fresh catalog after each cut.

**Fix.** It asks once, and otherwise keeps the catalog that it has. It still waits if a landing names a collection that this lacks.

**Not chosen.** Beginning a backup from a node's own copy of the catalog. That may lack a collection or a revocation that was confirmed, and the backup would be called verified.

**Cost.** Meanwhile each round waits 5 s for the directory. A loss that names an unknown collection is restored with [a stand-in](interrupted-backup-cannot-be-restored.md).

**Test.** `SoundBackupTest.aFollowerGoesOnWithoutTheDirectoryUntilItMeetsANewCollection`.
