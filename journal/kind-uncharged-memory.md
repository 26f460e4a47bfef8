# Memory that nobody is charged for

Six bugs came of memory that the budget did not know of, among them [a revoked part](bugs/revoked-part-leak.md), [pinned values](bugs/pinned-values.md) and [receipts](bugs/dropped-bodies.md).
This is one pass over what a request, a part or a collection leaves behind. A review found these:

| What stayed | Fix | Test |
| --- | --- | --- |
| A collection's tables and buffers stayed as large as its busiest moment had made them: 427 KB after a burst of 3,000 parts, and 110 KB after one part with 4,000 keys. A node [reckons](bugs/many-collections.md) with 32 KiB | A leader that has nothing left to do lets go of them, and so does a save | `IdleMemoryTest`, which gave those figures before |
| One small write took a buffer of 16 KiB until it was saved | A group's buffers start small and double | the same |
| A member that had left its group stayed in the node's table, with its open parts | It is removed when it closes | `ClosedMemberTest` |

**Cost.** A collection that goes from idle to busy allocates those tables again.

## The checks that stay

`LiveHeapTest` runs five nodes with 256 MiB under a hostile client, a partition and an emptied disk, and under 300 MB of values that readers wait for. No node may die, and each live heap must come
back to within 48 MiB of an idle node's. They came back to within 24. With the fix for pinned values taken out, a node died.

`StoredDataTest` is the fuzzer for stored data. It writes odd keys and values under faults, and compares every read, scan, page of changes and export with a model. It fails with the planted
bug `values-stored-row-is-not-displaced`.
