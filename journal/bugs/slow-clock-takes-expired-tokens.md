# A node whose clock was behind took expired tokens

**How it showed.** A reader of [every use of a wall clock](../kind-wall-clocks.md) saw that a token's holder could go on at such a node, for as long as its clock was behind.

**The cause.** Expiry went by the node's own clock alone.

**The fix.** A token also ends by the median of a group's clocks, which each node already keeps to date transactions.

**Not chosen.** The median alone would spare the callers of a node whose clock is ahead. But they go on at another node, and three slow clocks would then lengthen a token's life everywhere.

**What is left.** A node that is empty, or has yet to hear most of those clocks since it started, has only its own.

**Cost.** Two more readings of a clock for each check of a token, which is on a secured booking's path. It was not timed. If most of a group's clocks are ahead, the nodes that ask them end tokens early too.

**Tests.** `TokenChecksTest.aTokenEndsByTheClustersClocksThoughThisNodesIsBehind`, which failed before, and `WrongClockTest.everyNodeEndsTokensByTheTimeOfTheMajority`.
