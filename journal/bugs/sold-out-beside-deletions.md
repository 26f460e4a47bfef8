# A true "sold out" stayed `BUSY` beside very many deletions

**How it showed.** The second reader of [the false "sold out"](false-sold-out.md) saw it by reading, and a test confirmed it. A booking wants one key absent, and its `add` fails on a hot key that it also checks.
While thousands of other keys were deleted during each attempt, it never got its final answer.

**Cause.** A leader bounds each key's last deletion by one of 256 places. The neighbours' deletions raised that bound in every attempt, so the hot key's check was repeated, and was stale.

**Fix.** Each place has a second bound, for one 32-bit hash: that of the key which a loser last wanted absent. It starts from the place's own bound, and every deletion with that hash raises it. So it is never too early.
The retry is told a revision that its coordinator has heard of, and is final.

**Tests.** `SoldOutTest.aTrueSoldOutOnAHotKeyIsFinalBesideVeryManyDeletions` fails without the fix. `aDeletionOfAKeyThatALoserWantedAbsentStillCastsDoubt` guards the other side.

**Cost.** 3 KiB more in a leader that has deleted a key. No message changed.

**Limit.** Losers that share a place displace each other. So it can still take more attempts if hundreds of other losers want keys of that collection absent between two of them.
