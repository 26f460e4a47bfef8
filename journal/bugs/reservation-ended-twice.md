# Two ends of one reservation, side by side in one function, both counted

**Found by** a tester of the clients.

**How it showed.** `Promise.all` over a list that named one hold twice released it twice, and a lane of 10 had 12. A confirm beside a release sold the amount and gave it back. Python's asyncio and Java's `AsyncTx` did the same.

**The cause.** A read shows the function's writes as of its call, so neither saw the other's delete. The clients are translations of each other, and the suite that compares them awaited each step.

**The fix.** `confirm` and `release` use their read only to learn what is stored. They then look at the key as the draft has it now, and write in the same step. Java and Python hold the draft's lock for that, since threads may share one.

**Cost.** Python takes a lock for each call on a function's argument.

**Test.** `ReservationsTest`, `reservations.test.ts` and `test_reservations.py` open eight random calls at once. Their model knows only what the calls returned: once every hold has lapsed, only what was sold may be missing. All failed before.
