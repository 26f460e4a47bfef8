# A drain waited for a node that only some of its peers could call

**How it showed.** The simulator barred four nodes from calling a seventh. A drain of another node never ended, and `drain` said only that it waited for copies. The groups of a dead node waited in the same way. Nothing was lost.

**Cause.** The directory heard from that node, and sent it groups. Their leaders added it as a learner and could not reach it, and nothing told the directory so.

**Fix.** A leader reports the learners that have not answered for 10 s and that its network cannot call. If the group is leaving a draining or absent node, `Swaps.passOverTheUnreached` takes another newcomer, on the same terms
as for a silent one. One move tries each node once, so the catalog comes to rest. If none will do, `drain` and `status` say which nodes cannot call which, and the move goes on once they can.

The node is not taken for silent, since the fault may be the caller's: one leader that could call nobody would then have had every node given up.

**Tests.** Three in `SickNodePlacementTest`, and `DrainWatchTest.andOneThatALeaderCannotCall`. All fail without their part of the fix. With 40 random sets of barred callers, every drain ended within 17 s.

**Cost.** The report has one more list, so the wire has version 7. `GroupStatus` has a new field. A move that only evens the nodes out still waits for such a node, with its five voters, and `status` says why.
No other node could take its place in that move. `SickNodePlacementTest.theMovesToAJoinedNodeThatCannotBeCalledHoldUpNoDrain` shows that the groups serve meanwhile, that a drain ends, and that the moves end once it can be called.
