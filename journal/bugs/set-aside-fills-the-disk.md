# A copy that was set aside could fill the disk

**Who found it.** Its author, by reading. It was a known issue.

**How it showed.** A member that must start again empty first writes its rows to `set-aside/`. On a disk that was nearly full, that write failed and stopped the node.

**The cause.** The copy asked for no room, since it may be the last of its data and cannot be left out.

**The fix.** It waits instead. Each page is written only if the disk has room beside what the node keeps. Otherwise the draft is deleted, the log says why, and the copy begins again once there is half as much room again. The member keeps its rows meanwhile.

**The test.** `NearlyFullStoreTest.aCopyIsSetAsideOnlyOnceItFits`.
