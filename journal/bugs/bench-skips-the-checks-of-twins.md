# `bench` skipped the checks of pending twins, and blamed a decline on the wrong one

**How it showed.** The second reader of [an earlier fix](bench-blames-a-late-copy.md) found both. If the copy of a booking that landed was pending and had a twin, a stale check passed in silence.
And a pending copy that had given up on a staged value was held to that reason, though its twin had declined the name for another.

**The cause.** An outcome that is resolved by its ID does not say whose attempt it was, and a claim could name only one reading.

**The fix.** Once all copies have their answers, those that were told of a replay are dropped. So are those that revisions rule out: of a key's readings, only the newest below the landing can have held.
If none is left, the answer is wrong. If the rest differ in one key, the claim is that one of those readings held. If they differ in more, the booking is unchecked.
A decline is explained by a committed value that any copy gave up on. If they gave up only on staged values, of different keys, it is unchecked.

**Not chosen.** Revisions alone cannot pick the reading. An absent key has none, nor has an atomic commit or a part with checks alone.

**What is left.** What cannot be judged fails the run as unchecked, as under a retention. By reading, a twin that gave up on a stale tentative read could still be blamed.

**Cost.** Such a booking's copies are kept until the run ends.

**Tests.** In `AuditTest`, `catchesAStaleCheckOfAPendingCopyWithATwin`, which was expected to fail, and the six after it. Six of their cases failed before.
A trace of 4,240 lines, with 40% resends, ran on five real nodes that were frozen for 12 s. It had 1,872 starved copies and 802 repeats, but no refusal, and nothing was wrong or unchecked.
