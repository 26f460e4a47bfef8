# A revoked add was called out of bounds, although an atomic commit had made room

**How we knew.** The torture `mixed` broke `atomic-seen` once at `fa230e5b`. An atomic add of 1 had been answered, and its COMMIT waited for its shard. An add of -2 with a hold of 0 began 2.4 s later.
Its transaction was lost as `BUSY`, which is retryable and true, but its part's reason was `OUT_OF_BOUNDS`, which held at no revision from the atomic one on.

**The cause.** `LockManager` let only a new part's refusal wait for atomic writers. With no hold this part could be staged, revoked and judged again, and then it did not wait.

**The fix.** A revoked part waits too, for the atomic writers that were staged when it first arrived. `AtomicTest.norIsADebitThatWasRevoked` gives the same answer without the fix, and `OVERTAKEN` with it. A part that a new leader has inherited has no time of arrival, and still waits for none.
