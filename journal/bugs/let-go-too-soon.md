# A node was let go when only the leader's disk showed its removal

**How it showed.** In the simulator, the followers lost power just after a removal had committed, and the leader lived long enough to report it. The node was retired and emptied,
and then two disks were lost. The others still showed six voters, of which three were lost, so the group refused work for good.

**Cause.** A leader stopped listing the node once its *own* record of the commit was durable.

**Fix.** It lists the node until the entry that records the commit is itself committed. A restarted member knows only its own disk, so a leader is reported as one only once it has committed in its term.

**An attempt that fell short.** The first fix waited for that entry's index even after a later leader had cut the log short of it. In a quiet group, that member would have listed the node for ever, and a drain would not have ended.

**Test.** `RecordedRemovalTest`, `aLeaderIsReportedOnlyOnceItHasCommittedInItsTerm` and `aRemovedNodeIsNoLongerListedAlthoughTheEntryThatRecordedThatWasReplaced` each fail without their part.

**Cost.** A node is let go one round later, and a new leader shows in its own status one round later.

**A second reading.** By reading: the awaited index is cut back when the log is cut or reset, and the model needs the record on a majority. Nothing was found.
