# A missing full backup passed `verify`

**Found by** a tester.

**How it showed.** All of `full-000002` was missing. `verify` passed, and `restore --time` took the end of `full-000001` for a time that the missing one had covered.

**Cause.** No chain named its predecessor, and a gap in the numbers proves nothing, since a failed draft can leave one.

**Fix.** From cluster version 17 a manifest names the newest finished chain before it. If that is missing while an older one is there, `verify` fails, and a restore does not search past the gap.

**Cost.** Whoever thins out full backups by hand must move the kept ones to another path. A gap before a chain that began below version 17 still passes.

**Test.** `BetweenBackupsTest.aFullBackupThatIsMissingBetweenTwoOthersIsNotPassedOver`.
