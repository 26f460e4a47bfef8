# `backup transactions` passed over a missing full backup

**Found by** a tester, who checked [the fix of `verify`](missing-full-backup-passed-verify.md).

**How it showed.** The second of three full backups was missing. The command listed the transactions of the other two, said nothing, and exited with 0.

**Cause.** Only `verify` and `restore` checked a chain's predecessor.

**Fix.** It makes the same check. It still lists all that it has, and then names the missing one and exits with 1.

**Cost.** It also fails if the gap lies before `--since`. To name one `full-N` gets past that.

**Test.** `BackupTest.aListOfTransactionsFailsIfAFullBackupIsMissing`.
