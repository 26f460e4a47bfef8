# A blocking Python call could wait for ever

**How it showed.** A tester of fixes saw one `transact` hang for seven minutes on a sound cluster. Its back-off alone then hung 7 times in 306,701, on Python 3.11. There is no stack of the first hang.

**Cause.** `SimpleQueue.get` never returned from a very short timeout. CPython seems to take a remaining time below zero for no timeout.

**Fix.** A blocking mailbox is a `Queue`, and so is that of discovery's pings, which a tester found by reading. That is slower, by an amount that was not timed.

**Test.** `test_waiting.py`, which hung before.
