# A copy revived a key that was erased after the drop

**Found by** a tester of the change that lets `erase` reach dropped collections. No release had it.

**How it showed.** A collection was dropped and backed up, and then erased. `restore --collection` exited with 0, and the value was live again.

**Cause.** A dropped collection has no changes that could take the erasure's mark, and the command took the known drop for the last word on that name.

**Fix.** Such an erasure ends by raising the dropped collection's revision floor by one, with the events that restores already use. `NOT_FOUND` reports that revision, and a successor starts above it, so [the checks of a name's revisions](copy-revived-an-erased-key.md) refuse until the backup has the erasure. The copy now also heeds the feeds' erasures of later collections of that name.

**Cost.** One decision of the directory. If the name is created again during the erasure, that must be run again.

**What is left.** If a collection was erased twice after its drop, and the backup fell behind the feed across only one of the two, the copy does not notice that one.

**Test.** `UndoTest.aCopyIsInDoubtUntilTheBackupHasTheErasureOfItsDroppedCollection`.
