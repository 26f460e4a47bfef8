# `transact` and a lookup gave two final answers about one ID

**Found by** a tester, 154 times under load.

**How it showed.** A call that ran out of time was told `TIMED_OUT`, with no time. A lookup of that ID said `RESOLVED`, with one.

**Cause.** `NameWalk.settle` shut the next attempt out, and then answered with a loss of its own making. Its ID could even be that of an earlier attempt.

**Fix.** The answer is the ledger's outcome, with the call's message and locked key, which may differ between answers.
A repair that gave up and a check by hand that stays stale must keep their reasons, since programs act on those. They are verdicts on the call, so they now have no ID.

Having the ledger record the reason was rejected. An attempt that is `TIMED_OUT` or `STALE` counts as one that ran, and would override its name's final loss. `DECLINED` would decline the repair.

**Cost.** A program that looked for `TIMED_OUT` there sees `RESOLVED`. Both are retryable.

**Test.** The two cases of running out of time, and the two of a repair that gives up, in `retry-cases.json`.
