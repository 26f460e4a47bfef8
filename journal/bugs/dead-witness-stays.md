# A dead node kept its vote on account of nodes that had caught up

**How it showed.** The simulator's seeds 58000115 and 58001342 waited in vain for a drain. Groups named one dead node as the reason, and the judge allows a lease only beside two.
Played on, both waits ended: one when the dead node was started, and the other after eleven minutes. Nothing was lost.

**Cause.** The judge was right. The dead node was itself [a witness](one-unaware-voter.md), of a change that other nodes had missed. Those had since left the group, caught up and said so.
But a leader cannot see a node catch up that is no member, and the directory ended a record only as a whole. So the dead node could not be replaced, against the manual, and every other drain waited behind it.

**Fix.** When a leader waits for a node that has left its group and has saved the record, the directory takes that node out of the record (`Witnesses.withoutThoseThatLeftAndCaughtUp`).
It counts as a witness that has left, so three holders still stay for any other node that missed the change.

**Tests.** `FormerClusterTest.aDeadWitnessLeavesOnceTheNodeThatItWasKeptForHasCaughtUp` failed before. Both seeds pass, and the judge is unchanged.
`witnesses.pml` has the step, and a planted bug that forgets that node altogether.

**Cost.** One more event in the directory for each such group. No format has changed.
