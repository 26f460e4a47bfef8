# A tenant could wipe a node's audit trail

**How it showed.** A tester with `admin:acme.` dropped a collection, and then asked 10,000 times to drop one that never existed. Its drop and the operator's `Revoke` were gone from `landfall audit`.

**Cause.** All callers shared two files of 1 MiB, and the oldest calls went first.

**Fix.** [Such drops are no longer recorded](drops-of-nothing-filled-the-heap.md), but erasures of an empty prefix, or a `backup` token's requests, could do the same. So what leaves the two files now goes into a third, which keeps a `FairSample`:
each token has an equal share, and within it a repeat goes before the only call of its kind. Separate files for narrow tokens would still have let one tenant wipe another's calls, and its own.

**Cost.** Half a MiB more on each node. An earlier build ignores the third file.

**What is left.** A token pushes its own drop out by really dropping or erasing some thousands of other collections.

**Test.** `AuditTrailTest.noFloodPushesOutTheCallsOfOtherTokensOrTheOtherCallsOfItsOwn`.
