# One stalled store stopped groups that had four sound members

**How it showed.** RocksDB's flushes hung on one node while its log went on. Every group that it led refused work, a restarted node could not catch up in the *other* groups, and `status` counted both.

**The causes.** Nothing made a leader look at its store. And a follower that answered but took no entries held all eight of a loop's slots for feeds.

**The fix.** Each follower has its own slots. And `DiskWatch` finds a node stalled once one read or write of its log or store has taken 5 s, or a flush a minute. The node then:

- logs that, and names itself in its status, so that it is not counted;
- tells each of its leaders, which then offer it no leadership;
- hands what it leads to a voter that keeps up and has not stalled. If that fails, as when nothing can commit without a copy from this store, it steps down;
- stands for election only after 2.5 s without a leader. It must stand in the end, since its log may be the only whole one.

It counts as stalled for 10 s longer. If all five have stalled, no voter is fit to take over, so leaders stay.

**Rejected.** A stalled member could simply refuse entries, which needs no new message. But a group with two dead nodes would then stop for one read that hangs.

**The tests.** `StalledNodeTest` and `FeedSlotsTest`. Each of the rules above was taken out, and a test failed. `RocksStoreTest.aTaskThatHangsStaysTheOldestWhileOthersComeAndGo` covers what the real store reports.

**The cost.** One new message between members. A loop may run eight feeds of a megabyte for each follower, and not eight in all. A node whose store pauses for 5 s under load loses its
leaderships for at least 13 s. Each task of the store reads the clock once; that was not measured.

**Fixed later.** [A store that is very slow and keeps moving](slow-store.md) kept its groups, and [a node with no work for its disk](idle-hung-disk.md) could not know that it hung.

**A second reading.** Stalling the leaving node, the joining one or a bystander, before and during a move, stopped no simulated group in 27 scenes. Two faults were found and fixed:

- A leader that was cut off from two members, and had its majority only with a stalled store, committed nothing for as long as that lasted, though three sound nodes reached each other.
  It now steps down after 15 s. That alone failed: the group went home to it again, with the stalled member's vote. So a stalled member does not vote while it takes no entries.
  `aLeaderWhoseMajorityNeedsAStalledNodeMakesWayForTheSoundOnes` fails without either rule. The cost is that a group with two dead nodes and a stalled store has no leader after 20 s, and needs an election once the store recovers.
- The console counted a stalled follower among the failures that the cluster can take. A survey now has a field for that. `OverviewCollectorTest` failed without it.

False stalls under overload were judged only by reading: they move leaders and lower the count in `status`, and no answer depends on them.

**A third reading** tried those two rules in 375 simulated scenes: one or two stalled stores, beside a dead node or cut links that left three sound nodes connected. From 30 s after the fault, a write landed within 4 s
at each of 60 tries. By reading, safety is untouched, since a withheld vote is a lost message.
