# An empty disk could draw the number of its node's first

**Who found it.** The manual admitted it, and a reviewer listed it as open.

**How it showed.** Never in a run. One time in 65,536, a founder's third disk got the number of its first. It then passed for a founder that had only missed the birth, so a group with three lost disks counted two, and went on.

**Cause.** A run has 16 bits for its disk, and the member compared only those.

**Fix.** The log's record of the run also lists the disk's 32 runs before it, and the run that the birth names must be one of them. Those have 43 random bits.
We did not widen the number, since a run is one `long` in every message, fence and birth.

**Cost.** Up to 257 more bytes in that record, under a new kind. A founder that has never been confirmed counts as a lost disk after 33 reboots, or if an earlier format recorded a reboot since the birth.

**What is left.** Where a birth names no run, peers still tell a change of disk by its number. A repeat there matters only if none of them has recorded that the node took part.

**Test.** `OldDiskRuleTest.anEmptyDiskThatDrawsTheNumberOfTheFoundersDiskHasStillLostData`.
