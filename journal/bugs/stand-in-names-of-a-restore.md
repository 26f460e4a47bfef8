# A restore's stand-in names did harm

**Found by** a tester, in two ways. A backup that already followed the new cluster failed `verify` ever after, as if it had two histories. And a collection that was called `landfall-dropped-N` made its backup impossible to restore.

**Cause.** A restore created each dropped collection under that name, and renamed it later.

**Fix.** [A placeholder](dropped-collections-blocked-a-restore.md) has its real name from the start, and does not occupy it. A restore into a cluster below version 17 still has both bugs.

**Test.** `RestoreTest.eachCollectionHasItsOwnNameFromTheStartWhateverTheOthersAreCalled`.
