# A shorter retention shut new readers out of the cluster's stream

A tester that recorded clients' requests found it. After `retention --changes 7d` and then `20s`, every reader without a cursor got `OUT_OF_RANGE` for 15 s. If 7 days were set again, it stayed so.

A group prunes only to a stamp, and stamps lay a sixteenth of the old retention apart, at different times in each group. A collection pruned at once to its last stamp.
A shard's last stamp was older, so it began new readers at entries whose changes were gone.

Starting readers at the shard's next stamp would have skipped up to a sixteenth of the old retention, though those changes were kept and promised. So the collection waits instead.
It records the retention with its stamps, and when that shrinks, it counts each stamp as one old gap younger, and as due two steps later at the soonest.
The same gap opened while changes were kept for ever between two retentions, so that time no longer counts.

The first patch changed what the entry `AGE` does, so replicas of two builds would have pruned differently. It is now an entry of its own, from cluster version 14 on.

The cost: once after each shortening, up to a sixteenth of the old retention's changes stay longer, for at most the new retention. The row `ages` has one more number, which it learns at its first step under version 14.
A shard that has no leader for the whole of a shorter retention is not covered.
The test is `FeedPruningTest.aNewReaderCanAlwaysBeginAfterTheRetentionOfChangesIsShortened`.
