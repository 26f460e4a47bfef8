# Two messages had no bound

**How it showed.** [A review of all messages](../message-sizes.md) left two without a bound. Neither was seen on a running cluster, but nothing ruled them out, and the network drops a message of over 16 MiB for good.

| What | When it was too large | Fix | Test, which fails without it |
| --- | --- | --- | --- |
| The lineage that two histories of the directory compare | After 1.5 million terms. A former cluster would then not have been stopped | It lists the last million terms, and two are compared from the first term that both list | `CatalogHistoryTest.aForkAfterMillionsOfTerms…` |
| A collection's row of receipts and watermarks | With over a million transactions open in that collection. Its copy would have waited until they closed | The leader lowers a watermark before it logs it, so that all shards together list at most 524,288 tickets | `EntrySizeTest.theWatermarksOfAllShardsTogetherFitInARow` |

**Cost.** No format changed. Beyond that many open transactions, receipts are kept for longer. If one of two histories has had a million terms since they parted, their lineages decide nothing, and the node that disagrees with the running directory stops.
