# A repeated repair of an old partial was told to use a new ID

**How it showed.** A tester of the tools repaired a partial that was older than the retention, and ran the command again. It failed with "may have landed before … use a new ID", which would have applied the repair twice. A limited token got the same for a second attempt.

**Cause.** Such a partial expires once it is closed. The command, and the check of a limited token, looked it up first and passed on that refusal.

**Fix.** Both then look at the repair's own name. The command shows the repair that landed, and the token's attempt goes on to the ledger, which says so.

**Cost.** None.

**Tests.** `RetentionTest.aRepeatedRepairOfAnExpiredPartialShowsTheFirst` and `PermissionsTest.aNewAttemptOfARepairThatHasLandedIsNotToldThatItsPartialHasExpired`.
