# Writers paused for a receiver that was dead, hung or slow

**How it showed.** A tester killed a node, or hung its disk, just after the last page of a copy for which [the writers had slowed down](outrun-copy.md). The four sound nodes fell from 300 commits a second to 11, for 16 s.
With 1.5 s for each of the receiver's fsyncs, one copy followed another, and the writers were slow most of the time. Nothing was lost.

**The cause.** A receiver was silent while it installed, so the sender paused for any follower that lacked the entries after the copy. Nor did it ask whether the follower's disk was sound.

**The fix.** A receiver that installs asks each second for the page after the last, unless it has stalled or its log is slow. The sender pauses only within 2 s of that, or of an answer to Raft.
And a leader does not pause for a follower that has said in the last 7 s that it has stalled or that its log is slow.

**The tests.** The three in `OutrunCopyTest` whose names begin with `nor`.

**The cost.** One small message a second during an install. A receiver with a slow log gets no help, so it may not catch up on a busy group until its disk is mended. A hung disk still slows the writers until its node finds that it has stalled.

## An install that hangs

The same tester's receiver whose store's fsyncs alone hung still slowed the writers for 30 s. A flush may take a minute before its node counts as stalled, and the receiver said that it was installing.

**The fix.** It says so for 5 s, or for twice as long as that member's last install took, if that is more. A fixed limit would let a sound copy be outrun during each long install, for ever.

**The tests.** `OutrunCopyTest.norOneWhoseInstallAloneHangs`, and `aCopyFinishesAlthoughEachInstallTakesLong`, which fails with a fixed limit.

**The cost.** The writers still slow down for up to 7 s, which is what any stall takes to be noticed. A copy that has nearly used the pinned log, and whose install takes longer, may be made twice.
