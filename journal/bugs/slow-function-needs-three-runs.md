# A slow function needs three runs (open)

**How it showed.** A known issue. Beside writers that never pause, a function of 4 s could not commit within a deadline of 10 s.

**Cause.** Only its third run got a long turn. [Giving that to the second](../hot-key-attempts.md#slow-functions-starve) had also made it late, so that it wounded the writers ahead of it, and little committed.

**The attempt,** `f464cd09`, set the two apart. After a first run of over 2.5 s that ended in a part, the second gets the long turn. Only the third may wound.

With a threshold of 400 ms, the 216 other cases of the six contention tests in `core` pass too, each on its one seed. The higher one was kept, since a fast function can stand in another key's line for 2 s.

**Test.** `HotKeyOverloadTest.aVerySlowFunctionGetsThroughInItsSecondRunBesideBlindWriters`.

**Cost.** Rivals wait for such a function one run sooner. A first run that a fault held up for 2.5 s also earns the long turn, so if its caller then dies, its keys wait for up to 10 s.

**Why it was undone.** A tester ran 20 fast calls a second on one key beside one slow caller. Of 597, 159 were refused as saturated beside a function of 6 s, where 80 had been.
Beside one of 12 s, which commits in neither build, it was 258 against 102. The test went with the attempt.
