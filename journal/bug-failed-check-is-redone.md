# A part whose check had failed was offered for a redo

**How it showed.** A tester's booking read a lane's free pallets just behind a put, and then took two with `add`. Its COMMIT was held up for longer than the hold, and a rival booked the same pallets.
The missing part's reason was `OVERTAKEN`, which says that its checks still pass, so `canBeRedone` was true. The manual's worker redid it, and the lane stood at -2. With a read of a committed value the reason was `STALE`.

**The cause.** The read had a provisional revision, as most reads of a hot key do. `Need.passesProvisionally` let such a check pass for every part that had once been staged, also after its key had been written.
That never let a part land, since the write overtook it. It only gave the wrong reason. `OUT_OF_BOUNDS` could hide the failed check in the same way.

**The fix.** An overtaken part's provisional check is made again, and passes only if the key still holds that very write. A second tester found the same bug, and by reading a sibling: an overtaken part that a successor cancels had no reason at all,
and so counted as redoable if an earlier COMMIT made the outcome partial. It now gets the reason of its failed check too.

**Test.** `TentativeReadsTest.anOvertakenPartIsStaleIfAKeyThatItReadProvisionallyHasBeenWritten`, under the same leader and a later one. `soIsOneThatIsCancelled` is for the sibling. All fail without the fix.

**Cost.** Only the leader that gave out a provisional revision knows what it stands for. So after an election such a part is `STALE` even if the rival left that key alone, and its repair must read again instead of redoing it.
To tell the two apart, the real revision would have to be logged with each staged part, in a new format.
