# A part whose check had failed was offered for a redo

**How it showed.** A tester's booking read a lane's free pallets just behind a put, and then took two with `add`. Its COMMIT was held up for longer than the hold, and a rival booked the same pallets.
The missing part's reason was `OVERTAKEN`, which says that its checks still pass, so `canBeRedone` was true. The manual's worker redid it, and the lane stood at -2. With a read of a committed value the reason was `STALE`.

**The cause.** The read had a provisional revision, as most reads of a hot key do. `Need.passesProvisionally` let such a check pass for every part that had once been staged, also after its key had been written.
That never let a part land, since the write overtook it. It only gave the wrong reason. `OUT_OF_BOUNDS` could hide the failed check in the same way.

**The fix.** An overtaken part's provisional check is made again, and passes only if the key still holds that very write. A second tester found the same bug, and by reading a sibling: an overtaken part that a successor cancels had no reason at all,
and so counted as redoable if an earlier COMMIT made the outcome partial. It now gets the reason of its failed check too.

**Test.** `TentativeReadsTest.anOvertakenPartIsStaleIfAKeyThatItReadProvisionallyHasBeenWritten`, under the same leader and a later one. `soIsOneThatIsCancelled` is for the sibling. All fail without the fix.

**The first fix made a new bug.** Only the leader that gave out a provisional revision knows what it stands for, so after an election such a part was `STALE` even if its rival had only checked the key.
That was taken for a cost, but it is an untrue reason, and seed 72000278 failed on it. A part is now logged with the real revisions in place of its provisional ones, which are known once it is staged.
`itIsOnlyOvertakenIfItsRivalOnlyCheckedThatKey` fails without that, under a later leader.

**Cost.** A leader encodes such a part once more. The format is unchanged.

**Parts of older builds.** One that was staged before that fix, and overtaken after the upgrade, was still called `STALE` falsely. A part that has not been overtaken still has the revisions that it checked.
So a leader that inherits one takes them from its keys as they load, and logs the body again, with the new decision `REWRITE`. A part that was overtaken before the upgrade stays `STALE`: what it had read is gone, and the other reason would invite a redo.
`EarlierBuildsPartsTest.aProvisionalCheckIsStaleOnlyIfItsKeyWasWritten` failed before, under the same leader and a later one.
