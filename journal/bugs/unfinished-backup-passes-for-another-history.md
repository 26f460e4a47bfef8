# An unfinished full backup passed for another history

**How it showed.** In `RestoreModelTest`, a restore from a bucket refused with "the cluster must have been started from old copies of its disks". There were no old disks.

**A wrong guess.** The old chain had saved outcomes after the new one's last save. No outcome was missing: the new chain lacked a collection's name.

**Cause.** A chain begins with a catalog that was read before its predecessor's last save. A collection was created in between, and the backup was killed after it had saved rows and before it had read the catalog again.

**Fix.** `Lineage` lets the catalog of an unfinished chain be a prefix of its predecessor's, and a restore then takes the longer one. Outcomes are compared as before.
A finished chain must still have every name, so a draft does not take over while it lacks one.

**Why the writer's fix is not enough.** [Beginning with the newer catalog](../object-store.md) covers a backup's own last save. In a bucket, a follower can save in that time too. Backups that are already in this state must also restore.

**Tests.** `BucketBackupTest.anUnfinishedFullBackupThatMissedANewCollectionStopsNoRestore`. The draft's case was found by reading, and has no test: the simulator never runs a standby's errands beside the work.
