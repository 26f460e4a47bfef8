# A very slow store kept its groups, and was counted

**How it showed.** If no single read or write took 5 s, a node was not [stalled](stalled-store.md). The groups that it led went as slowly as its disk, though four sound members stood by.
And `status` counted a member that took no entries, and said nothing of it. A review of that fix found both.

**The cause.** Only a task that hung was looked for.

**The fix.** `StorePace` samples the node at each tick.

- Once some member has been backlogged for 5 s more than not, the node logs that, and names itself in its status. It is then not counted.
- Once that, or a task of the store that is over a heartbeat old, has been so for 10 s more than not, the node is *slow*. Its leaders tell their voters at each heartbeat how long its disk's work waits, on average.
  A voter answers only if its own waits a quarter of that, or its disk is mostly idle. `SlowLeader` hands over to one of those, unless most voters are slow.
- A slow follower says so, and its groups do not go home to it.

**Why it compares.** Under enough load any leader is backlogged. It then holds its followers back, so they never are. By a fixed limit the group would go round five equal nodes for ever.

**Why it rests.** Only a leader reads, so a store may look sound once its node follows. A node that has given up a group is therefore treated as slow for a minute, and twice as long each time that it recurs, up to 32 minutes.
That also bounds the one case that the comparison cannot see: five disks whose reads are slow while their writes and fsyncs are fast. A group can then move three times in each such rest. This is by reading.

**Found on the way.** Sound followers stayed backlogged with idle stores. What a member applied during a save waited for the next entry or for a timer of 2 s, and a backlogged member gets no entry.
It now saves again at once. And the first version timed a task only while it was the oldest, which missed long tasks that overlap. `aVerySlowStoreGivesUpItsGroups` failed for each.

**The tests.** `StalledNodeTest.aNodeWhoseStoreMovesButNeverKeepsUpGivesUpItsGroups` and `aFollowerThatStaysBackloggedIsNotCountedUntilItKeepsUp`. With whole nodes, `SickNodesTest.aVerySlowStoreGivesUpItsGroups` and
`leadersStayIfEveryStoreIsAsSlow`.

**The cost.** Two new messages in version 6 of the wire, sent only while a node is slow or rests. The disk is looked at five times as often. Neither was measured.
A cluster whose stores are all overloaded says that it can take fewer failures, though it would only be slower.
