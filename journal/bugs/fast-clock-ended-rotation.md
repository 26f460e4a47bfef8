# Clocks that were ahead for seconds ended rotation and deletion

**Found by** a tester, with clocks that were set ahead.

**How it showed.** After a leap of a year and back, a follower began no full backup and deleted none, so erased values stayed.

**Cause.** The leap began a full backup whose first cut was in the future, and both rules waited for that date. So did the pause after a failed full backup, the command's progress lines and the metric of the backup's age.

**Fix.** Each of those counts the distance between two times in either direction. A chain whose end has yet to come goes by the start of the next. A step of more than `--full-every` costs one full backup.

**Test.** `BucketBackupTest.oneThatWasAheadEndsNeitherRotationNorDeletion`.
