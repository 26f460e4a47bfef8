# A drain waited for a node that could catch up only after that drain

**How it showed.** Seed 1000000700075, at `28d2ec87`, never came to rest. Every node ran, and every group kept six voters. It would have ended after eleven minutes. Nothing was lost.

**The cause.** It came with [the stricter lease](leases-never-granted.md). Node 3 had been taken out of its groups while it was down, so [the witnesses](one-unaware-voter.md) stayed on its account. It came back, and the directory placed it in those groups again.
A node whose log lacks a move does not say that it knows of it, and it can catch up only as a member. But a leader with six voters added no learner until a voter had left.

**The fix.** While no voter may leave, the leader adds as a learner any wanted node on whose account they stay (`Mover.nextMembers`). A learner has no vote, and gets none until the group is down to five.

**Test.** `FormerClusterTest.aDrainDoesNotWaitForANodeThatMissedItsRemovalAndIsPlacedAgain` fails without it. The seed passes.

**Cost.** None.
