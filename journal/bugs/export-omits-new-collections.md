# `export` left out collections that were created just before a crash

**How it showed.** A tester created a collection, wrote to it, killed all five nodes and exported each folder. All five exports exited with 0, and none had the collection, although
the same folders served it when they were started. With collections being created for 4 s, 47 of 59 were in no export.

**Cause.** `export` took the names from the node's saved catalog, which is flushed up to 5 s after it changes. The group's log is durable at once. And a collection that the saved
catalog knew, but not yet as born, ended the whole export with an error. One creation whose node had died was enough for that, on every folder and for good.

**Fix.** Names also come from the folder's member of the directory, with its whole log. The end of that log may never have committed, so a name counts only with its recorded birth.
A group that has writes and still no name is exported as `unnamed-group-N`, and the command says so and exits with 1. That also rescues a folder whose catalog is damaged.

**Not chosen.** Flushing the catalog before a new group takes a write would flush every member's whole store for each creation.

**Tests.** `StoppedNodeTest.aCollectionIsExportedAlthoughTheSavedCatalogLacksIt`, which failed before. `aCollectionThatWasCreatedJustBeforeACrashIsExported` is the tester's scene,
and shows the bug only when the kill comes before the flush.

**Cost.** None to a running node.
