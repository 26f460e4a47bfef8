# The feed was pruned while no cut could be taken

A tester of cuts found it. A follower cannot get past the last cut, but the feed went on ageing. After an outage as long as its retention, a follower that had kept up got `OUT_OF_RANGE`.

Each order of a cut now carries the number of the last one that was kept. A shard that has heard of no new one stops its feed's clock, after 3 s to a minute, by the retention.
A shard's own report would not do as the sign, since attempts that fail are also ordered to resume.

The cost: the feed grows for as long as no cut is taken. And the feed names changes, whose own retention goes on. So if changes are pruned, each stall stops the clock only for as long as they outlast the feed.
The test is `FeedPruningTest.aFollowerOutlastsATimeWithoutCutsAndPruningThenGoesOn`.

A tester of this fix found that it bounds each stall, and not their sum. After three of 13 s, with changes kept for 32 s and the feed for 14 s, the feed named changes that were gone, and four of six new readers got `OUT_OF_RANGE`.
So under a retention of changes, a shard logs a second clock that never stops, and a new reader begins no earlier than that allows. A sum in the leader's memory would not outlast an election, and the cuts' wall times can leap.
It costs each shard one more small entry for each step of the retention. The test is `FeedPruningTest.aNewReaderBeginsAtChangesThatAreKeptHoweverOftenCutsHaveStalled`.

## Collections that keep less than the cluster

Found by reading. A collection with a retention of its own, or a dropped one, was pruned at 4/3 of the feed's retention, while the feed stood still. So a follower got `OUT_OF_RANGE` in a cluster that kept its changes for ever.

Bounding the feed's stall by the shortest retention would only have changed which group says so. Instead such a collection's leader asks the first shard for its count of cuts, every 10 s at the usual retention, and stops its clock by the feed's own rule, `CutStalls`.
It asks only while it has changes to prune. Doing so for every collection would end the known issue of the cluster's retention too, but one dead collection could then fill every disk.
The test is `FeedPruningTest.aCollectionThatKeepsItsChangesForLessWaitsForCutsAsTheFeedDoes`.
