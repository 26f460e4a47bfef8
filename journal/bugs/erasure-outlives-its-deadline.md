# A client's erasure neither ended nor failed while a disk hung

**Who found it.** A tester, on real processes.

**How it showed.** One follower's log took no writes. Python's `erase`, with a deadline of 5 s, was still silent after 90 s.

**The cause.** A client starts its deadline again at each answer that is not `stuck`, and only a node that did not answer at all counted as that.

**The fix.** The node that is waited at says whether a fault is in the way: its own disk has stalled or is full, a group has no leader, or a member of a group that it leads does not keep up. Only a group's leader now reports a move, since no other node can tell that.

**Rejected.** A limit on the time without progress would fail the rewrite of a large store, which shows none for minutes.

**The test.** `ErasureProofTest.itSaysThatItIsStuckForAsLongAsADiskHangs` fails without it for the log.
