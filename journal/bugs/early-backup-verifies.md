# An earlier release's backup verified though it was wrong

**Found by** a tester of the tools.

**How it showed.** That release could [join two histories](backup-splices-two-histories.md), or [take cuts that lag](cuts-lag-after-a-restore.md). This build called such a folder verified, and restored it without some confirmed transactions.

**Cause.** Both fixes only kept new backups from going wrong. Verifying looked for gaps, and these have none.

**Fix.** `EarlyChainCheck` tests a chain of format 1 for what is true of every sound one:

| Invariant | If it fails |
| --- | --- |
| Cuts are numbered one after another | Two histories. Only the cuts before the jump restore |
| Each revision in the cut has one outcome in the cut, with its change's ID | Two histories, or a torn cut. That cut does not restore |
| A cut includes the entry of the cut before it, and the positions at which the rows were read | It lags. `verify` fails. It restores with a warning, since it is consistent and lists what it undoes |

A chain that passes is "intact, but not verified", in `verify` and `restore`. The exit code stays 0, since nothing is known to be wrong.

**What no fix can do.** Two histories that differ only in stretches of equal length join into a history that could have happened. A busy shard's lagging cut is the cut of a moment earlier. Their files are those of a sound backup.

**False alarms.** For one run the check was applied to every chain of the simulator's backup tests. It passed all 608 sound cuts.

**Cost.** Verifying such a chain reads its logs once more. A torn cut used to restore, with writes whose names were undone. Now the operator must find an earlier cut, and a busy cluster's chain may have none.

**Tests.** `EarlyBackupTest`, which took over from an expected failure in `SoundBackupTest`.
