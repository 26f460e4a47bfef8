# A rescan repeated or skipped entries whose revisions were new

**Found by** two testers.

**How it showed.** A dropped outbox was brought back with `restore --collection`, and the advised `rescan` paid its old refunds again, under new idempotency keys. After an import of keys alone, the same order passed over those that waited.
After a whole restore it also jumped over the new cluster's changes, so a consumer of lapses missed them.

**Cause.** A rescan compared the keys' revisions with the place's, whichever collection each came from. It always went on from the present.

**Fix.** `Move.rescanFrom` refuses unless the collection is the place's own, or a restore of it. After a restore the scan covers only what came before, and the changes since then follow.

| Considered | Why not |
| --- | --- |
| Keep the old revisions in the copy | A namesake must start above them, or an old check could pass |
| Refuse only if the keys were brought back | Nothing marks them, and a person can copy keys back by hand. After a plain drop, `--all` gives the same keys anyway |
| Compare with the catalog's first revision after a restore too | A restore moves that by its jump, and not the place. The test of a reused name showed it |

**Cost.** After a drop the operator must add `--all`. So must one whose collection reuses a name and has been through two restores, since the catalog cannot tell there.

**Test.** `ConsumersTest`: `aPlainRescanIsRefusedOnceTheKeysMayHaveComeBackWithNewRevisions` and the two after it, and `aRescanAfterARestoreLeavesTheChangesSinceThenToBeGivenAsTheyCame`.
