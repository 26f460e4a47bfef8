# A successor's CANCEL could drop a part that no rival wanted

**How it showed.** A review found it by reading, and a test then showed it. A booking's three COMMITs are held up for its whole hold, and a rival overtakes it in A. A successor finds that part dropped and none committed,
so it cancels. The old COMMIT reaches B before the CANCEL does, and C after. The partial lacks C too, though [the manual](../../docs/concepts/holds.md) says that a part with no rival lands.
The outcome was true, and the booking would have been partial anyway. C's part had no reason, and a redo took it on.

**The cause.** A successor cannot know whether a COMMIT is on its way (rule 6), and a CANCEL is final.

## The options

| Option | Verdict |
| --- | --- |
| Commit the rest instead | Every such transaction would be partial, where nearly all are cleanly lost |
| Cancel one part at a time, and commit the rest once one proves to have landed | The first to be cancelled is still dropped if the COMMIT lands a later one |
| Have every part refuse older coordinators first, and decide only then | Taken, as FREEZE ([rule 12](../../docs/design.md#the-protocol)). It was first put off, because it needs a new logged state of a part |

It costs such a transaction one round in each open collection, beside one of its own shard. Nothing else pays: 150 simulated runs had 130 cancels by a successor, and froze 8 parts.

## What each clause is for

[cancel.pml](../../testing/models/cancel.pml) has three parts. The rule holds with three coordinators (91,620 states) and with four (4,705,014). Leaving out any clause breaks it:

| Left out | What then happens | Planted in the code, and caught by |
| --- | --- | --- |
| FREEZE | The scene above | `CancelledPartTest`, `ProtocolFuzzTest` |
| Logging it | The collection's next leader takes the old COMMIT | `CancelledPartTest`, `OrderedCommitsTest` |
| Taking back a COMMIT that waits for a rival | The part answers "staged", and commits later | `OrderedCommitsTest` |
| The successor's own round | A deposed successor freezes below a later one, which found all parts staged and has sent COMMIT | `CancelledPartTest` |
| Waiting for every answer | One part is cancelled, and the COMMIT lands one that is not frozen yet | not planted |

## What a second reading found

- **A part whose waiting COMMIT was taken back had no protection.** That COMMIT had kept it from being revoked, and its hold might have run out long before. A rival could then overtake it in the moment before the successor's own COMMIT,
  or after a FREEZE that came late. Now its hold starts again (`OrderedCommitsTest.aPartWhoseWaitingCommitIsTakenBackGetsANewHold`).
- **FREEZE could take back a commit whose overtakings were half logged,** and so could CANCEL, in every earlier build. Rule 10 has a later leader finish such a commit, but it did so only before its next round, and a message that waited for
  the same keys to load came first. Rivals were then overtaken by a commit that never happened. Now a commit that is due is made before any message about its part is handled (`EntrySizeTest.noSuccessorTakesThatCommitBackWhileTheLaterLeaderLoadsItsKeys`).
- **No test needed the successor's round, or the taking back.** Both have one now.
- **No judge of random runs held a partial to this promise.** The fuzzer asked only that *some* missing part had been revoked after its hold. It now also asks that *each* missing part was overtaken, and so finds the old bug within its usual 500 seeds.

On real processes, `FrozenPartsTest` kills the coordinator, and then all five nodes while one of two parts is frozen. Its first version did not wait for leaders to settle, and in one run of two never reached a FREEZE: by the counters, an early successor
had committed the booking. A stall drops messages and does not delay them, so the race with an old COMMIT is played only in the model, the fuzzer and `CancelledPartTest`.

The stricter fuzzer passed 6,000 more seeds.
