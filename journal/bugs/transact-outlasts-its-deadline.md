# `transact` outlasted its deadline

**How it showed.** A review found it. A call with a deadline of 4 s took 6.4 s, in both clients. One that had to follow many earlier attempts took 2 s more for each, without bound.

**Cause.** Before it reports a timeout, a decline or an error, `transact` [asks the ledger](hidden-commit.md) whether the name has landed. Each question put the deadline off until it had 2 s.

**Fix.** The deadline never moves. Runs and their reads end early by a quarter of the call's time, and 2 s at most, which leaves time for the question. A submit may use all of the time.
Whatever the ledger has not confirmed by the deadline is pending, so no commit is hidden, and no decline is sent that there is no time for. Node.js also no longer pauses past the deadline between tries.

**Tests.** `LandfallTest.transactEndsWithinItsDeadline`, `aVerdictThatComesAfterTheDeadline…` and `aTimeoutDoesNotFollowEarlierAttempts…`, the twins of the last two in `retry-cases.test.ts`, and the row "with no time left" of `retry-cases.json`.

**Cost.** A contended call has 28 s of its 30 to commit. With a short deadline, more calls end as pending that used to end late as a loss or an error.

**What remains by design.** The application's own function is never interrupted. And as in every call, a try at a silent node ends 0.3 s after its time, so that a last-moment answer counts. Java looks every 0.1 s.

**The other rows of `retry-cases.json`** that the fixes of the clients added or changed were run against the clients from before those fixes. Nineteen fail there, in each client.
Two only limit the rule for saturated keys, and so pass there. They fail once that rule ignores the call's patience, or whose loss it was.
