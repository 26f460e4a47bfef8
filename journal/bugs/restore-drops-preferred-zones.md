# A restore dropped the preferred zones

**How it showed.** A tester who followed up leads set `leaders --prefer west`, and restored into the same zones.

**Cause.** `BackupCatalog` had no field for it.

**Fix.** It has one. The restore prefers those of the zones that the new cluster has, and names the others.

**Cost.** None. A backup of format 1 does not know them.

**Tests.** `RestoreTest.everySettingComesBack` and `aPreferredZoneThatTheNewClusterLacksIsLeftOut`.
