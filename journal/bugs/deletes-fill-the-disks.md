# Deleting keys near full stopped every node, and again at each start

**Who found it.** A tester, on five real nodes with disks of 500 MiB.

**How it showed.** Eight collections were filled until writes were refused. One transaction deleted the keys, and committed. All five nodes then stopped with "No space left on device", and each start replayed the same entry.

**The cause.** A delete copies a key's first value into the history, and the old row stays until its family of keys is rewritten. The budget took a delete to need no room, and kept only the room for one rewrite. The store made the copies whatever was free.

**The fix.** The room for one rewrite is enough, if it is used by one write at a time. A write displaces at most its own family, and every byte that it copies is one that the rewrite need not write. So `RoomWaits` lets copies go on freely while that room is untouched. Beyond it, the store first rewrites what is dead, and then lets one write through. A write that still does not fit waits, and only its own group waits behind it. Its copies are skipped once their revisions are pruned or the member closes, so a retention or a drop gets through. Those that a crash has left are not made again.

Displaced bytes now count as dead space exactly. Samples had missed short puts over long rows. The sweeps of erasures and of timers wait for room in the same way, and the history is rewritten in slices that fit.

| Option | Verdict |
| --- | --- |
| The leader refuses a part whose displaced bytes do not fit | It knows neither a long row's length nor its followers' dead space. Lapses and repairs cannot be refused, and the manual promises that deletes go on |
| Keep room for all that could be displaced | It halves every disk |
| Keep long values apart, so that a delete moves a pointer | A new format, and a second lookup for every read of a long value |
| Delete each row as soon as it is copied | A save would no longer be atomic |

**The cost.** A save that displaces rows reads the cached measure of the disk once, and makes one atomic update for each row. One that copies over 16 MiB, or for over 200 ms, goes on in another thread. Near full, such saves wait for rewrites, and so do the node's checkpoints. No format changed.

**The tests.** `NearlyFullStoreTest`, and `SmallDisksTest.deletingEverythingNearFullStopsNoNode` on real processes.
