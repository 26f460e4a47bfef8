# `backup --full --keep 1ms` kept erased values

**Found by** a tester.

**How it showed.** A full backup was interrupted, and keys were erased. The command that the manual gives for being rid of them exited with 0, and the files still had the values.

**Cause.** `--full` resumed the unfinished chain, whose rows were from before the erasure.

**Fix.** `--full` first copies that chain's feeds, and begins anew if they have an erasure. Always beginning anew would have made a large full backup start over at each interruption. `--keep` also deletes an unfinished chain once no earlier one is kept: it had been dated by the start of the next, which is never old enough for `1ms`.

**Test.** `BetweenBackupsTest.anUnfinishedFullBackupIsResumedUnlessItMayHaveErasedValues`.
