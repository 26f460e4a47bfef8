# A short retention of changes stopped a backup

**Found by** a tester.

**How it showed.** After `retention --changes 30m`, a backup failed with a `backup` token, and with an administrator's it raised the retention to an hour.

**Cause.** The backup insisted on an hour, which is neither needed nor always enough. It needs changes for as long as its copy, or its pause, takes.

**Fix.** The rule is gone. A backup that does fall behind already begins a new full one, and one whose copy outlasts the retention fails and says which retention to raise.

**Test.** `BetweenBackupsTest.noPointIsLostTo`.
