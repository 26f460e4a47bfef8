# A name with no function running held a key for 10 s, or for good

**How it showed.** A tester attacked [the fix for slow functions](slow-function-starves.md), with no fault. After three repeats of a committed `transact`, a plain `add` on a key that it had read timed out.
Beside one HTTP caller that read a key once a second under one name, 6 of 10 adds were lost.
The simulator had shown it too, as "a quiet cluster did not take a write", and we had [excused that](../test-changes.md#the-last-write-behind-a-slow-reader).

**The cause.** Each turn that ran out was counted as a run of a function that was still running. So idle time earned the longest turn, again and again.
A replayed submit sends no part, and the clients did not release its turns, so those always ran out.

**The fix.** Only a run that ends in the part of a second or later attempt earns a long turn. If that turn runs out or is released, what was earned is gone, and so is the age.
A reader that reads its first key again has begun a new run, so polling is not counted as running. Both clients release their turns on a replay.

The tester found two smaller bugs of the same fix:

- A slow reader wounded transactions of one part, which were lost as `BUSY` long before their timeout. One part cannot be in a deadlock, so its coordinator now ignores a wound.
- Of only two slow callers, one was refused as saturated. Now a slow reader is refused for a slow holder's sake only if another already waits ahead of it.

**The tests.** In `BoundedWaitsTest`, `aNameThatOnlyReadsEarnsNoLongTurn` and the three after it. `CoordinatorTest.aTransactionOfOnePartIsNeverWounded`,
`LastingOverloadTest.neitherOfTwoSlowFunctionsIsRefused`, and in each client a test that a replay releases its turns. On real nodes the poller's rivals now lose none of 208 adds.

Seeds 50011483, 50015682, 50019546, 50020708 and 50021809 fail at `f1c17b03`, and pass there with this fix. In four, the long turns at the end had been earned by turns that ran out.
In 50019546 one had been earned by a second attempt whose part came 6.9 s after a read, amid faults. That seed passes only because its run now goes another way.

**What it cost.** A slow function that gives up or throws submits nothing, so it earns no long turn. If it read several keys that others write without pause,
its reads may not be confirmed before its deadline, as before there were long turns. That is a known issue, and the lesser bug: its reads are checked under another name, so a leader cannot tell it from a poller. A replay costs one more call for each read.

**What is left.** A caller that loses a slow second attempt, reads again and then goes away keeps its keys for one long turn. A leader cannot tell it from a slow function.
