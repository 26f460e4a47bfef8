# A restore turned a lost ID into a committed one

**How it showed.** A tester of backups suspected it from the code. In a simulation, a `resolve` reached the new cluster before the restore and was answered `LOST`. The restore then went ahead over it.

**Cause.** A cluster counted as empty if it had no collections.

**Fix.** A restore also refuses a cluster in which any shard has a row, so the operator learns that an application has been misled.

**Cost.** One read for each shard. A `resolve` in the moment between that read and the shard's shutting is still overwritten: an empty cluster cannot know that a restore will come, so applications must be stopped first.

**Tests.** `RestoreTest.aClusterThatHasAnsweredForANameIsNotEmpty`. `RestoreTest.knownIssueANameThatIsResolvedJustBeforeTheClusterIsShutIsOverwritten` shows what is still open, and is expected to fail.
