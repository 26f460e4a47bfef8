# A successor's CANCEL can drop a part that no rival wanted

**How it showed.** A review found it by reading, and a test then showed it. A booking's three COMMITs are held up for its whole hold, and a rival overtakes it in A. A successor finds that part dropped and none committed,
so it cancels. The old COMMIT reaches B before the CANCEL does, and C after. The partial lacks C too, though [the manual](../../docs/concepts/holds.md) says that a part with no rival lands.
The outcome is true, and the booking would have been partial anyway. C's part has no reason, and a redo takes it on.

**The cause.** A successor cannot know whether a COMMIT is on its way (rule 6), and a CANCEL is final.

**The fix.** If two or more parts are open, the successor first sends FREEZE, which a collection logs. From then on the part ignores the COMMITs of earlier coordinators. If one has landed by then, the rest are committed, and otherwise
all are cancelled. The successor also waits for a round of its own shard, so that any later coordinator finds the dropped part. It costs such a transaction one more round.

**Test.** `CancelledPartTest`.
