# A later full backup of another history made a name land twice

**How it showed.** A tester of the fixes returned all disks to copies, let the feed be pruned, and took a `--full`. A restore of the older folder called a name lost that was in its data.

**Cause.** A pruned anchor cannot be compared, and [the later chain's rows](restore-forgets-later-fulls.md) replaced the cut's.

**Fix.** The cut's landings are loaded again after the later chains.

**Cost.** Such a restore loads those rows twice. The other history's names may still be listed as undone.

**Tests.** `SoundBackupTest.aLaterFullBackupOfAnotherHistoryTakesNoLandingFromTheCut`. `SoundBackupTest.knownIssueALaterFullBackupOfAnotherHistoryTakesADeclineFromTheCut` shows what is still open, and is expected to fail.
