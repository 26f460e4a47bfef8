# An error in `transact` hid an earlier commit of the name

**How it showed.** A booking read a quote, deleted it and committed. Called again with the same name, its function found no quote, and threw, or drafted
an empty key, which the node refused. Every later call failed in the same way, so the application never learnt of its commit. Both clients did it, with no fault.

**Cause.** Only a submit or a decline consulted the ledger. Every other way out passed its error straight on: a throw, a refused read, submit, check or decline,
a function that did nothing, and a saturated key.

**Fix.** They all end in `failUnlessDecided`, which asks for the name's fate, waits for an open attempt, and gives the outcome that holds the name. The error is passed on only if nothing does.
If the ledger is silent or overloaded, the outcome is pending. If the name has expired, or the token may not see its holder, that is the error. A refusal for general overload
is passed on without a lookup: it says only "call again", and does not last.

**Tests.** Fourteen rows of `clients/retry-cases.json`, for both clients, and `LandfallTest.aLookupThatIsRefusedForOverloadLeavesAFailedCallPending`.

**Cost.** One lookup for each call that fails, also at a saturated key. While the name's ledger shard has no majority, such a call waits for its deadline and is pending, where it used to throw at once.

**What failed.** The first fix looked the name up only after the function's own exception, and let that through if the lookup was refused.

**A second reading.** Each wait for an open attempt put the deadline off by another 2 s, so a failed call followed another caller's attempts for as long as those went on. The time is now given once
(`aFailedCallDoesNotFollowAnotherCallersAttemptsPastItsDeadline` and its twin in Node.js, which never ended without that). A refusal for general overload does come without a lookup, but it claims nothing about the name,
and the next call that is admitted learns of the commit. The documents of `transact` now say so.
Each client then made some thousands of bookings that use up a quote, each delivered three times, while nodes were frozen and killed. All three deliveries got the same commit, and none threw.

In that run a call with a deadline of 4 s took 6.4 s. That has [since been mended](transact-outlasts-its-deadline.md).
