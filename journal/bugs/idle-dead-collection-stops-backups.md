# An idle collection without a majority stopped every backup

**How it showed.** A tester of the fixes found it, as a regression of [the check of histories](backup-splices-two-histories.md).

**Cause.** Each run began by asking every group for its anchor.

**Fix.** It asks only the shards. A collection's anchor is compared when a page of it is copied.

**Cost.** A collection that alone has gone back is noticed only once it has changes to copy.

**Tests.** `SoundBackupTest.aCollectionWithNothingToCopyIsNotAsked`.
