# An empty disk could draw the number of its node's first

**Who found it.** The manual admitted it, and a reviewer listed it as open.

**How it showed.** Never in a run. One time in 65,536, a founder's third disk got the number of its first. It then passed for a founder that had only missed the birth, so a group with three lost disks counted two, and went on.

**Cause.** A run has 16 bits for its disk, and the member compared only those.

**Fix.** The log's record of the run also lists the disk's 32 runs before it, and the run that the birth names must be one of them. Those have 43 random bits.
We did not widen the number, since a run is one `long` in every message, fence and birth.

**Cost.** Up to 257 more bytes in that record, under a new kind. A founder that has never been confirmed counts as a lost disk after 33 reboots, or if an earlier format recorded a reboot since the birth.

**The same mistake elsewhere.** A disk that has outbid a copy of itself has several numbers. After damage it avoided only the last, so a member that was confirmed under another could miss its loss. It now avoids them all (`DiskNumberTest`).

**Where a birth names no run,** peers told a change of disk by its number alone, and kept only the highest run. So an empty disk with the same number passed once it had been rebooted.
Counting every new run as a change of disk would stop groups for good that have lost only two. Instead the fences keep every run of a node that was never confirmed, up to 32, and the node must know each as its own.
That costs 9 bytes for each, until the node is confirmed. Runs that an earlier format had already dropped stay unknown.

**Test.** `OldDiskRuleTest.anEmptyDiskThatDrawsTheNumberOfTheFoundersDiskHasStillLostData`, and `UnnamedFounderTest`.
