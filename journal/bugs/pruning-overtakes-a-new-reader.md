# Pruning overtook a new reader of the cluster's stream

A developer met it in the draft of a test: a reader with no cursor got `OUT_OF_RANGE` after a few pages. It began at the oldest position, which the next step of pruning could remove at any moment.

The feed is now kept for an eighth longer than its retention, and a new reader begins where the retention ends. So it has that eighth for its first sixteenth of the feed, and a reader that gains on the present is never overtaken.
Beginning later in a feed of the same length would have withheld entries that are within their retention.

It costs an eighth more disk for the feed. A shard's leader learns the retention within a second of its election, and until then begins readers at the oldest position.
The test is `FeedPruningTest.aNewReaderThatGainsOnThePresentIsNotOvertaken`.
