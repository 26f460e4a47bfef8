# A replacement in a cluster with 600 collections killed the directory's leaders

**How it showed.** The reproduction of an earlier bug, which replaces a node again and again, failed in four runs of seven. A `replace` took up to 15 s, and two leaders of the directory in turn ran out of a heap of 1 GiB.

**Cause.** Each group's leader fetches the catalog before it changes its members, so one replacement sent the directory hundreds of fetches, and again whenever those timed out.
Since the history is kept compressed, each of them unpacked a stretch twice, and held its own copy of a page until the round ended.

**Fix.** The groups of a node share one fetch. A history keeps its four last used stretches unpacked, so that answers share their events.

**Test.** `CatalogHistoryTest.answersToManyNodesShareTheirEvents`. In `CatalogCacheTest.theGroupsOfANodeShareTheirFetches` a replacement moves 300 groups with 16 fetches, and with 230 if they are not shared.

**Cost.** About 4 MiB for each history of over 2,048 events. A group may wait for the fetch that is under way before its own begins.
