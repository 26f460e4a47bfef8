# A backup into a `full-N` folder was never seen

**How it showed.** A tester of backups gave `backup --to` the path that it had printed. It succeeded, and a restore of that path gave older data.

**Cause.** It began a chain inside that one, and a restore stops at the first manifest.

**Fix.** `backup` refuses a path in a chain, and names the right one. `restore`, `verify` and `list` refuse a `full-N` that already has one inside, and say how to name each.

**Cost.** None.

**Tests.** `SoundBackupTest.aBackupIsNotNestedInAFullOne`.
