# Calls to a collection that could not commit got sound calls refused

**How it showed.** A tester sent thousands of calls to a collection that could not commit. The same tenant's calls to other collections then got 429 at that node.

**Cause.** Such a call holds its credit until that lapses, after 200 ms or more. So a burst passed the door at one pool for each lease, in the order of arrival, and new work is refused after waiting for 1 s.

**Fix.** The door notes when calls to a set of collections have had no prompt answer for a whole lease. New work for that set then goes to a last line, which gets only the credits that nobody else wants.
It goes by the set, since a sound collection looks silent too if all its calls also need a dead one. Only calls that have waited are noted, so the usual path pays one null check.

To let such calls pass without credits was rejected: after a pause of the whole cell every set is silent, and all would start at once. To serve all sets in rotation would have put the busiest collections last in every overload.

**What is left.** Beside such a burst, a sound call may wait one lease for a credit. Work that has begun is never put last, since it holds turns. It waits for three quarters of its deadline before it is refused.

**Tests.** `DoorTest.aSoundCallStartsAheadOfABurstOfParkedOnes` and `noSoundCallIsRefusedWhileCallsToADeadCollectionKeepComingAndTimingOut`.
