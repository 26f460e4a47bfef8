# A successor's CANCEL can drop a part that no rival wanted (open)

**How it showed.** A review found it by reading, and a test then showed it. A booking's three COMMITs are held up for its whole hold, and a rival overtakes it in A. A successor finds that part dropped and none committed,
so it cancels. The old COMMIT reaches B before the CANCEL does, and C after. The partial lacks C too, though [the manual](../docs/concepts/holds.md) says that a part with no rival lands.
The outcome is true, and the booking would have been partial anyway. C's part has no reason, and a redo takes it on.

**The cause.** A successor cannot know whether a COMMIT is on its way (rule 6), and a CANCEL is final.

**Why it is open.** Three fixes were weighed on paper, and none was built.

- Commit the rest instead. Every such transaction would then be partial, where nearly all are now cleanly lost.
- Cancel one part at a time, and commit the rest once one proves to have landed. The first to be cancelled is still dropped if the COMMIT lands a later one.
- Have every part refuse older coordinators first, and decide only then. That would do, but it needs a new logged state of a part, and so a new format, to save one part of a transaction that must be repaired anyway.

**Test.** `CancelledPartTest.knownIssueAPartWithNoRivalIsDroppedThoughAnOldCommitLandsAnother`, which is expected to fail.
