# An erasure failed on the disks that it was to empty

**Who found it.** CI, once, in `SmallDisksTest.deletingEverythingNearFullStopsNoNode`. Reading the rest of the path found two more ways.

**How it showed.** Every key had been deleted on nearly full disks. `erase` then failed with "the disks of nodes 1, 3 are too full, so this was not begun".

**The cause.** The store saves a large delete by using the room for merging, and then wins that room back. Meanwhile its node counts as *full*, and not only as nearly full. The nodes' logs show that for about half a second, in one run of three. If two nodes were full at once, the erasure's first transaction was refused like any delete, though it had no key to delete. The erasure passed that refusal on as its own failure, where the manual says that it waits.

The purge at its end could fail with "its disk lacks the room" in two more ways:

- A node keeps room for nine eighths of its largest family. Unless it was nearly full, the purge asked for one and a half. So it failed on a disk that had *more* room than one on which it worked.
- It did not wait for room that a merge had reserved, or for the files that it had just replaced and that a reader still kept.

**The fix.** The node sends an erasure's transactions that delete no key as its own, and those always pass, as lapses do. There are two for each prefix. A transaction that has keys and is refused makes the erasure wait, and say why. The purge asks only for the room that it needs, and waits while that room is lent.

| Option | Verdict |
| --- | --- |
| Only wait | An operator who has deleted keys until deletes are refused could never erase them |
| Let all of an erasure's transactions pass | Each lists its keys in the history. Many short keys could take three nodes to their floor, where not even a drop commits |
| Tell them by their names alone | Any client could choose such a name |
| Do not count a node as full while it merges | It does lack that room meanwhile, and the refusal is what keeps other deletes out of it |

**The cost.** Nothing on a booking's path. An erasure's cursor has one more flag at its end, which an earlier build drops. Such a build's shards refuse as before, and the erasure then waits.

**The tests.** `SizedDisksTest.keysThatWereDeletedAreErasedThoughDeletesAreRefused` and `anErasureWaitsForTheRoomToDeleteItsKeys`, and `NearlyFullStoreTest.aPurgeNeedsOnlyTheRoomThatIsKeptForARewrite` and `aPurgeWaitsForTheFilesThatItHasReplacedToGo`. All four failed without the fix. The test on real processes is unchanged.
