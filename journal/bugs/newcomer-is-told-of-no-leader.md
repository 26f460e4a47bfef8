# A group's newcomer was not told of a new leader

**Who found it.** CI, once other changes had shifted the timing of a simulated drain.

**How it showed.** A read through the node that was about to join a group waited for 448 ms, where a handover costs 40.

**The cause.** A term's end drops its open requests, and the former leader [tells its callers](../handover-callers.md) of the new one. It left out the group's members, which hear by themselves. But it went by the catalog, which names a newcomer before Raft has added it.

**The fix.** While a group moves, its members are told too. That costs up to five small messages for each change of leader during a move.

**The test.** `HandoverAcrossCellsTest.noCallerWaitsWhileTheLeaderIsSwappedOut`, which fails without it.
