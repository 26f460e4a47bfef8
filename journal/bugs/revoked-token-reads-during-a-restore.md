# A revoked token read the data while it was being restored

**How it showed.** A tester of backups scanned with `local` during a restore, with a token that had been revoked before the backup.

**Cause.** The restore revoked tokens last, and a local read never asked whether its member was half loaded.

**Fix.** Tokens are revoked before any collection exists. A member refuses local reads until it has applied the last batch, since it may lag behind [the opening of the cluster](restore-answers-before-it-ends.md).

**Cost.** None.

**Tests.** `RestoreTest.revocationsHoldBeforeAnyCollectionExists` and `aMemberThatLagsBehindTheEndOfARestoreShowsNoneOfIt`.
