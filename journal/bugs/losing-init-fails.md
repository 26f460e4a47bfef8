# An `init` that lost a race could end in an error

**How it showed.** `CommandsTest.ofThreeInitsAtOnceOneFormsTheCluster` failed once on a very busy machine, at `28d2ec87`. One of the two losers threw "this node belongs to cluster…". One cluster was formed, as it should be.

**The cause.** A refused `init` asked the node for its status, to learn whether another had formed it. A node that has just been formed is starting, and may not say so in time.

**The fix.** The refusal itself says that the node belongs to a cluster, so that is enough.

**Test.** `FormationTest.anInitThatLosesARaceIsNoErrorThoughTheWinnersNodeGivesNoStatus` fails without it.

**Cost.** None.
