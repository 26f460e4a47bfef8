# A stale check passed in a collection that the backup never saw

**How it showed.** A reviewer found it by reading, and a simulation showed it: a collection was created after the backup, and again after the restore. A check of the old one's revision 1 passed in the new one.

**Cause.** Only restored collections had their revisions raised.

**Fix.** The end of a restore records a revision floor in the catalog. Each later collection is started there before its birth is recorded, and its changes `after` 0 mean those after the floor. Backups keep the floor, so a second restore goes above it.

**Cost.** Such a collection's first revision is not 1. Creating it logs one entry more.

**Tests.** `RestoreTest.noCheckPassesInACollectionThatTheBackupNeverSaw`.
