# A reader with no cursor got `OUT_OF_RANGE`

A tester of cuts found it, once the feed had been on for longer than its retention.

Each shard prunes in its own time. The reader's first mark was the first shard's oldest cut, and its next page asked another shard for entries that were gone.

`ClusterPage` now skips cuts until one has reached every shard's start. It gives an empty page after 16, so that a page's work is bounded.
Carrying the start past the mark was rejected, since transactions would then be missing between two marks. The reader is not given what the skipped cuts held.
It starts at the edge of the retention, so the next pruning can still overtake it, as it can any reader that far behind. The test is in `ClusterStreamTest`.
