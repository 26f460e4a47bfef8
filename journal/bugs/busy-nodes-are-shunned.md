# Busy nodes were shunned for being busy

**Who found it.** A tester, on pinned cores and in runs on separate machines.

**How it showed.** After two nodes had returned, one of the three leaders was shunned as late, which left two. Five nodes near their limit were shunned in turn for 40 s. On 25 small machines nodes were shunned 31 times with no fault.

**The causes.**

- A probe waited behind the node's work, and the rules that excused a busy node counted idle peers as room for its groups. Each shunning made one more idle peer.
- TCP's needless resends to a busy peer counted as lost packets.
- A write of the log counted as under way until a loop had heard of its end.

The excuses also covered a node whose link or log was really slow, whenever the cluster was at its peak.

**The fix.** A thread of its own answers the probes, the other two measures leave the load out, and the excuses are gone. [The options, the runs and the cost](../busy-is-not-sick.md) have their own page.

**Tests.** `ShunningTest.nodesThatAreBehindWithTheirWorkKeepTheirLeaders`, `aSickNodeIsShunnedAtThePeakToo` and `PacketCounterTest` fail without the fix. `NettyNetworkTest.aProbeWaitsNeitherForAGapNorForTheLoopsOfTheNodeThatAnswers` has the real threads.
