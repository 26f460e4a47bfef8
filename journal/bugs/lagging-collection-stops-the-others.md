# One collection that was catching up stopped all the others

- **Found by** a tester. One node lagged in one collection, and the leader's zone of two was killed. The other collections served no read for 15 to 20 s, until the large one had a majority again.
- **Cause.** A convoy took any group with four members that kept up. So a group with four joined groups with five, and two lost nodes took only its majority. The others could not find the convoy's end without it.
- **Fix.** A convoy's groups must agree on which voter lags. One that has disagreed for half a second is drained, and the largest set that agrees forms the next.
- **Why a voter lags only after a second.** Followers miss single beats under load, and a new leader hears from them one by one. Judged at each look, a deputy's first convoy would have only some of the groups. That was reasoned, and not run.
- **Cost.** While a node catches up, the groups in which it is level and those in which it is not cannot fuse together.
- **Left.** A group that loses a member in the last 1.6 s before the leader's loss, or after it, can still stop the others. See [the spread cell](spread-cell-forms-convoys.md) for the other narrowing.
- **Test:** `ConvoyTest.aCollectionWithAMemberThatLagsStopsNoOther`. `ConvoyRecoveryTest.aMemberThatMissedTheJoinDoesNotSpeakForItsGroup` now mutes its member just before the convoy forms, and asserts the same.
