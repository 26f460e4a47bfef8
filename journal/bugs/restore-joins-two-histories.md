# A later full backup of another history made a name land twice

**How it showed.** A tester of the fixes returned all disks to copies, let the feed be pruned, and took a `--full`. A restore of the older folder called a name lost that was in its data.

**Cause.** A pruned anchor cannot be compared, and [the later chain's rows](restore-forgets-later-fulls.md) replaced the cut's.

**Fix.** A ledger forgets no outcome or decline until it expires. So `Lineage` requires a later chain to have those of the one before it, and its collections in the same order.
Otherwise the restore stops. If the operator names the cut's own `full-N`, the other history is left out. A `--cut` whose number both histories have is refused too. This works for backups of every format.

**What failed.** The first fix loaded the cut's landings again after the later chains. The other history could still replace a decline, and its names were listed as undone. That code is gone.

**Not chosen.** The catalog's checksum does not tell the histories apart if no event fell between the copy of the disks and the backup. Refusing each `--full` whose anchors are pruned would stop every weekly backup.

**Cost.** A restore with later chains reads their shards up to three times more, and its own once more. Such a `--full` is still taken, and restores by itself. A restore that an earlier build began must start anew.

**Tests.** In `SoundBackupTest`: `aLaterFullBackupOfAnotherHistoryTakesNoLandingFromTheCut`, `norDoesItTakeADeclineOrListItsOwnNamesAsUndone` and `aCutThatTwoHistoriesHaveIsRefused`.
