# A restore turned a lost ID into a committed one

**How it showed.** A tester of backups suspected it from the code. In a simulation, a `resolve` reached the new cluster before the restore and was answered `LOST`. The restore then went ahead over it.

**Cause.** A cluster counted as empty if it had no collections.

**Fix.** A restore also refuses a cluster in which any shard has a row, so the operator learns that an application has been misled.
Looking once was not enough: a `resolve` between that look and the shard's shutting was still overwritten. So it looks again at each shard that is shut and not yet loaded,
and a shard refuses a request that was waiting for its row when it was shut.

**Cost.** Two reads for each shard, and one test of a field for each request to a ledger. If only the second look finds a name, that cluster stays shut, and the operator forms another.

**Tests.** `RestoreTest.aClusterThatHasAnsweredForANameIsNotEmpty` and `aNameThatIsResolvedJustBeforeTheClusterIsShutStopsEveryRun`.
