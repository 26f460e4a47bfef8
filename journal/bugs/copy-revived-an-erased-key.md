# A copy of a collection revived an erased key

**Found by** a tester, from a note in the journal.

**How it showed.** A collection was dropped and backed up. Its name was used again, a key was erased, and that collection was dropped too. `restore --collection` exited with 0, and the copy had the value.

**Cause.** `LaterErasures` asked the cluster for changes by name, from the first on. It took `NOT_FOUND` for "the name was never used again", and any live collection for the next holder of the name.

**Fix.** It asks from the revision at which the next holder must start, so any later one refuses. `NOT_FOUND` for changes now carries the revision of the name's last drop, which must be the one that the backup knows. It also compares the backup's last change with the cluster's, which shows a return to old disks. In each case the command refuses.

Reading the catalog would have needed no change of the API. But that takes a `backup` or `admin` grant for the whole cluster, and the manual asks only for `read` on the name.

**Cost.** One more call. With nodes of an earlier release, a copy of a dropped collection needs `--allow-erased`.

**Tests.** `UndoTest.aCopyIsInDoubtOnceALaterCollectionOfThatNameIsDroppedToo` and `aCopyIsInDoubtOnceTheClusterHasGoneBackToOldDisks`.
