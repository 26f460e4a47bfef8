# No cut could be taken across slow links

A tester who followed a review's leads showed it: with regions 260 ms apart, every snapshot and backup failed.

The cause and the fix are those of [cuts in an overload](cuts-starve-in-an-overload.md). That fix lengthens the pause only after several failed attempts, which a caller's deadline may not cover.
So the limits also follow the time that PROBE has just taken, and the first attempt on slow links succeeds.

A cut then pauses commits for a round trip between the shards' leaders, for a fifth of the time at most. The test is `CutProgressTest`.
