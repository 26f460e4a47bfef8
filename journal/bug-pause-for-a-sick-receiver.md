# Writers paused for a receiver that was dead, hung or slow

**How it showed.** A tester killed a node, or hung its disk, just after the last page of a copy for which [the writers had slowed down](bug-outrun-copy.md). The four sound nodes fell from 300 commits a second to 11, for 16 s.
With 1.5 s for each of the receiver's fsyncs, one copy followed another, and the writers were slow most of the time. Nothing was lost.

**The cause.** A receiver was silent while it installed, so the sender paused for any follower that lacked the entries after the copy. Nor did it ask whether the follower's disk was sound.

**The fix.** A receiver that installs asks each second for the page after the last, unless it has stalled or its log is slow. The sender pauses only within 2 s of that, or of an answer to Raft.
And a leader does not pause for a follower that has said in the last 7 s that it has stalled or that its log is slow.

**The tests.** The three in `OutrunCopyTest` whose names begin with `nor`.

**The cost.** One small message a second during an install. A receiver with a slow log gets no help, so it may not catch up on a busy group until its disk is mended. A hung disk still slows the writers until its node finds that it has stalled.

**What is left.** On real nodes the dead and the slow receiver no longer slow the writers. One whose store's fsyncs alone hang still does, for up to 30 s: its node is not found stalled in that time, and it says that it is installing.
A shorter limit would let a large and sound copy be outrun during its install. That is a known issue, with an expected failure in `OutrunCopyTest`.
