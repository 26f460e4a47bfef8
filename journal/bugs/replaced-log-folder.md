# A running node did not notice that its log had been replaced by a copy

**How it showed.** A tester swapped `log/` for a copy of itself under a running node. The node went on writing to a file with no name, logged nothing, and was counted as serving.
Its next start would have found an old log. No loss was shown.

**The cause.** [The scrub](log-rots-unseen.md) looked for each segment's name in the folder, and read the segment through its open descriptor. Nothing tied the two together.

**The fix.** It also compares the device and inode behind the name with those that were opened. A difference is damage, so the node begins a new segment, saves its state and drops the rest.
Until the scrub comes round, the node is one with an old disk.

**Test.** `LogScrubTest.aFolderThatWasReplacedByItsCopyIsFoundAndCanBeTrimmedAway`, which fails without the fix.

**Cost.** One `stat` for each file that is opened or scrubbed.
