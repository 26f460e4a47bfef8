# A leader whose log hung went on leading

**How it showed.** One node's fsync hung. Its followers committed without it, but one that had been restarted could never catch up, and the next failure stopped the group with three sound nodes running.

**The cause.** A leader stepped down only once megabytes waited for its disk, and old entries are served from that disk.

**The fix.** It steps down when a write has waited for 2.5 s and none has finished (`LeaderStalls`). A read of the log that hangs makes the node [stalled](stalled-store.md), and so does a write after 5 s.

**If every disk is slow,** an election only adds to the wait. Yet with fsyncs of 3.2 s on all five, leaders stepped down again and again, because Raft's answers wait for the
disk. So a follower whose log has not moved for three heartbeats tells its leader, by a message that does not wait. The leader then allows it 15 s, and itself too if
no majority of the others is sound. The limit is there because a hung follower must not keep a leader in place that the sound ones cannot reach.

**The tests.** `GroupsTest.aLeaderWhoseDiskHasStalledMakesWayHoweverLittleIsWritten`, and in `StalledNodeTest`, `aNodeWhoseLogHangsIsNotCounted` and `leadersStayAndCommitIfEveryLogIsSlow`. Each fails without its fix.

**The cost.** One fsync of over 2.5 s on a leader's node costs its groups an election. A leader that is cut off from the sound members, and reaches a slow one, may keep its place for 15 s and not 2.5.

**A second reading.** In the simulator, a leader that was cut off from two members, and reached one whose log hung, made way after 16 s. With a hung *store* it never did, which is [now fixed](stalled-store.md).
