# A return cost more than the outage

**Who found it.** A tester, on five separate machines and then on pinned cores.

**How it showed.** A zone of two was cut off for 20 s at 30,000 bookings a second, and the other three carried the load. After it healed, the cluster committed about 21,000 a second for 50 s. The two were idle, and led nothing.

**The causes** that made it last:

- All groups caught up together at 1.3 times the writes, so none was level for 67 s.
- Busy groups then waited for up to 30 s more before they went home.
- The directory had given many of the two nodes' homes to the others, and left a group that it had moved alone for five minutes.

The clients' shares, the pool of credits and shunning made it deep. They have entries of their own.

**The fix.** Steps follow the node's acknowledgements, its own groups come first and go home without the warming up unless it has restarted, and the directory gives its homes back. [The design](../returns.md) has the options and the numbers.

**What it costs.** For a few seconds, the leaders spend more on catching up than they did.

**The tests.** In `CatchUpPaceTest`, `aZoneOfTwoIsLevelAndLeadsAgainSoonerThanItWasAway` and `theGroupsThatANodeIsToLeadComeFirst…`, and `LeaderPlannerTest.nodesThatReturnToABusyCellGetTheirOwnHomesBackAtOnce`. Each fails without the fix.
`CatchUpPaceTest` had three cases that demanded the old, slow paces. They went with those paces, and `aFarNodeIsFedLittleAtATimeAndStillGainsGround` holds the pace that is left from both sides.
