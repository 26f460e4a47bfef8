# A long history of the catalog shut new nodes out

**How it showed.** Past 16 MiB of events, an emptied or new node stayed `UNCONFIRMED` for ever.

**The cause.** All missing events went in one message, which the network dropped.

**The fix.** They go in pages of 5,000. The largest event, a node with the longest addresses, is under 3 KiB. A node applies nothing until the last page, so it acts out no old move.

**Tests.** `CatalogHistoryPagesTest`, `CatalogHistoryTest`, and `CatalogCacheTest.aNodeThatJoinsGetsAllOfALongHistory` for whole nodes.

**Cost.** A round trip for each page. The history is still never compacted, and every node keeps it in memory, [compressed](catalog-fills-the-heap.md).

**A second reading.** By reading, a page from a peer or a late answer can only apply a true prefix of the history. Soon after it serves, a new or emptied node shows `WAITING` a few times.
That is true: in three runs with 600 collections and 17 MiB of history, polled every 50 ms or so, it lasted under a second each time, and the groups were being handed over to their homes.
