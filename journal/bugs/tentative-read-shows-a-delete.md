# A tentative read showed an uncommitted delete, and did not mark it

**How it showed.** A tester found it by reading, and a test confirmed it. While a delete waited for its round, a tentative read gave the key as absent and not provisional, against P20.
Nothing landed on it, since the reader's check is made later in the same log, and both clients confirm a read before they give up on it.

**The cause.** Whether a state has committed was judged by its revision, and an absent key's is 0.

**The fix.** The leader keeps the revision of the delete beside the key. Until that has committed, a tentative read of the key waits for the round as a plain one does.
A provisional revision would not do: clients take any revision but 0 to mean that the key exists.

**Test.** `TentativeReadsTest.aDeleteIsNotShownBeforeItHasCommitted`, which fails without the fix, with a turn and without.

**Cost.** Such a read takes one round more. It then shows no staged value for its other keys either, which can cost the reader an attempt. Each cached key has 8 bytes more.
