# Sixteen resolves made a sold-out name retryable

**Found by** a tester of [the fix for one resolve](resolve-revives-a-sold-out-name.md), by reading.

**How it showed.** In a simulation, `n~2` was sold out. `n~3` to `n~17` were resolved and not retryable, but `n~18` was.

**The cause.** The advice goes by the last attempt that ran. A name lists sixteen later attempts, and dropped the lowest whatever it was.

**The fix.** The last attempt that ran stays in the list, as an undone one does. The format is the same, and it costs nothing. A name that has already dropped that attempt does not get it back.

**Test.** `LookupTest.noNumberOfResolvesRevivesASoldOutName`, which failed before.
