# The Java client looked for no other nodes when all of its own were unfit

**How it showed.** A client with three nodes that answered pings, and said that they could not serve, stayed with them until its deadline. A fourth was sound.

**The cause.** `Discovery` replaced only nodes whose links had failed.

**The fix.** A node that says it is unfit counts as down.

**Test.** `LandfallTest.itLooksForOtherNodesWhenAllThatItHasAreUnfit`.
