# Three ways to count a sound disk as bad

All were found by reading. Each used up one of a group's two bad disks for nothing, and so could make it refuse work for good. Each test fails without its fix.

| What was wrong | Fix | Test |
| --- | --- | --- |
| One failed read of a segment's header, or of the identity, was taken for damage. Shared storage can falter under several nodes at once. | `Rereads` tries again, with pauses of 2.5 s in all for each file. | `FileReadRetriesTest`, of the class alone |
| A node told the directory a run that its disk had not recorded, and a birth named it. After a power cut the node outbid that run under a new disk number, and counted as lost. Two such founders and one empty disk stopped the collection. | A node tells a run only once it is recorded. | `aFounderThatNeverRecordedItsRunIsNotCountedAsALostDisk` |
| A state can be ahead of its log and its term. A deposed leader with another entry there was taken for a fork, so the member set a good copy aside and `status` said that writes may be lost. | Such a request is dropped, and shows a fork only if its sender has committed that entry. | `StateAheadOfLogTest` |

**Cost.** A node with a bad sector starts 2.5 s later for each such file. Storage that falters for longer is still taken for damage, and a running store's reads are not tried again.
A `Fetch` may name run 0, which the directory ignores. After more than two bad disks, a leader that cannot commit without such a member now waits, where that member used to give up its copy.

**A second reading,** of the first row. A file that could not be *opened* was not tried again, nor was a store as it opened. [Both now are](unreadable-inode.md).
