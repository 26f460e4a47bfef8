# A restore dropped the feed's retention

**How it showed.** A tester of the operator's tools set `--feed 7d`. After a restore the feed was off.

**Cause.** The backup had it, and the restore set only the other two retentions.

**Fix.** The restore sets all three, also over what the new cluster was given before.

**Cost.** A restored cluster keeps its feed from the start, at [what that costs](../backup.md#figures).

**Tests.** `RestoreTest.everySettingComesBack` compares the whole `BackupCatalog`, and fails if that has a field which the test does not set.
