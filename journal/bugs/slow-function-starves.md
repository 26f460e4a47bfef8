# A `transact` function that was slower than 200 ms starved

**How it showed.** A review ran a function of 500 ms beside five blind writers of its key. It never committed in 30 s.

**The cause.** A turn lasted 200 ms at most, so a writer always came between the read and the part.

**The fix.** A collection's leader notes how long a reader's last run took, from its first read to its part (`EarlierTurns`). From the third run on, the turn lasts twice that, up to 10 s.
A first run earns nothing, since it may only have stood in another key's line. Such a late reader also goes ahead of younger writers that were waiting already, and wounds a younger one that holds its key.
It needs no word from the caller, so it holds for both clients and over HTTP. Slow readers that pile up behind each other are refused as saturated.
This fix [caused three bugs](idle-name-holds-a-key.md), which are mended.

**The tests.** `HotKeyOverloadTest.aFunctionThatIsSlowerThanATurnGetsThroughBesideBlindWriters`, which was expected to fail, now runs functions of 0.5 to 8 s, with and without an age.
`LastingOverloadTest` has slow functions beside each kind of writer, and in an overload of their own.

**What it cost.** Younger rivals wait for a slow function's third run. If its caller dies then, they wait for up to 10 s, as they would for a stuck part.
Each loop keeps up to 2 MiB of notes. A change of leader loses them, which costs a reader one more run.

**What is left.** A function that takes over 10 s, or that has no time for three runs. That is a known issue: without a limit, one caller could keep a key for as long as it liked.

**What was tried for that.** With a longest turn of 15 s, a function of 12 s gets through. But that only moves the limit, and a caller that dies would hold its keys longer than a stuck part does.
A long turn from the second run on passed the tests of hot keys, and would let a function take half of its deadline. It was not kept: at the default deadline the 10 s limit leaves next to no gain, and
it needs a note for every transaction. Nothing was tried for a function that gives up. Its reads are checked under another name, so a fix must change what is sent.

## A slow reader waits for a late one

This was part of [a patch that was undone](false-age-starves-readers.md#still-open).

A reader was answered anyway once its line had stood still for 2 s, even behind a long turn. A slow function then spent a whole run that was sure to lose. Now one that has earned a long turn waits for a holder in a late attempt.
Together with [suspended turns](false-age-starves-readers.md#two-ways-round-that-fix), which keep doomed first runs out of the line, that mends the slow functions that give no age.

These are eight seeds of `LastingOverloadTest`'s overload of slow functions. Each cell has the seconds of 60 that went to runs which committed, and then the slowest call.

| | Functions of 3 s | Of 0.5 s, with no age |
| --- | --- | --- |
| Before | 33 to 42; 25 to 28 s | 26 to 30; 6 to 7 s |
| Suspended turns alone | 42 to 48; one timed out | 44 to 45; 8 to 15 s |
| And waiting for a late holder | 42 to 48; 24 to 26 s | the same |

`slowFunctionsGoOnCommittingAndTheirExcessIsRefused` fails without the wait. `slowFunctionsThatGiveNoAgeCommitNearTheCeiling`, which asks for 40, is no longer expected to fail.
