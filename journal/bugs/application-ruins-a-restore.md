# Creating a collection during a restore ruined the new cluster

**How it showed.** A tester of backups had an application create its collection while a restore ran. The restore failed for good.

**Cause.** The new collection took a number that the backup's outcomes give to another.

**Fix.** While [the cluster is shut](restore-answers-before-it-ends.md), the directory creates collections only for the restore. It checks that when it decides, so a request that was already waiting is refused too.

**Cost.** None.

**Tests.** `RestoreTest.everyCallIsRefusedAtEveryStepOfARestore`.
