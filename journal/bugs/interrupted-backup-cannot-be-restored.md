# An interrupted backup verified, and could not be restored

**How it showed.** A tester of backups created a collection, and filled the disk of the next backup. `backup verify` passed, and each restore died with `IndexOutOfBoundsException`.

**Cause.** The manifest was saved every 32 MiB, but its catalog was renewed only after the feeds. So saved outcomes named a collection that the catalog lacked. `verify` shared no code with the restore.

**Fix.** Each save takes a new catalog. `verify` now works out every row of the last cut with `CutContents`, as a restore does, and checks it as a node would.
A folder that is already in that state restores with a stand-in, `unknown-N-…`, for each such collection.

**Cost.** Verifying reads the shards' pages twice more, and the collections' once more.

**Tests.** `SoundBackupTest.aBackupThatIsKilledAtAnyStepLeavesAFolderThatRestores` and `aCollectionThatOnlyOutcomesKnowKeepsItsNumber`.
