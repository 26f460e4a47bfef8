# `backup --follow` kept the daily `--full` out of its folder

**How it showed.** A reader of the manual noticed that it asks for a supervised `--follow` and a daily `--full`. The second failed with "another backup is writing", so one chain grew for ever.

**Cause.** The follower held the folder's only lock until it ended.

**Fix.** A `--full` locks a second byte of that file to ask for its turn. The follower looks at it after each cut, lets go, and afterwards adds to the new chain. If the full one was killed, the follower finishes it.

**Not chosen.** Following the old chain while the new one is copied. Chains would then overlap, and a restore takes each for later than the one before.

**Cost.** No points are added while the full backup is copied and verified. A `--full` beside a backup that does not make way now fails after a minute, and not at once.

**Test.** `BackupTest.aFollowerMakesWayForEachFullBackupAndThenAddsToIt`.
