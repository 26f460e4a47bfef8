# Asking again for a turn took quadratic time

**How it showed.** A review found it by reading. In a test, one read of 10,000 keys, by a transaction that had already asked for 300,000, held its collection's thread for a second.

**The cause.** A saturated key does not refuse a transaction that is already in its line. For each such key, `Turns.refusal` searched the list of all that the transaction had asked for.

**The fix.** It makes a set of that list, at most once for a read, and only if a key is saturated.

**The test.** `SaturatedKeyTest.theWorkOfAskingAgainIsLinearInWhatTheReaderHasAskedFor`, which counts the thread's processor time, and fails without the fix.

**The cost.** That set, for the length of one call.
