# A revoked add was called out of bounds, although an atomic commit had made room

**How we knew.** The torture `mixed` broke `atomic-seen` once at `fa230e5b`. An atomic add of 1 had been answered, and its COMMIT waited for its shard. An add of -2 with a hold of 0 began 2.4 s later.
Its transaction was lost as `BUSY`, which is retryable and true, but its part's reason was `OUT_OF_BOUNDS`, which held at no revision from the atomic one on.

**The cause.** `LockManager` let only a new part's refusal wait for atomic writers. With no hold this part could be staged, revoked and judged again, and then it did not wait.

**The fix.** While an atomic writer of the key is staged, a failed add is not the part's reason. This part does not wait: the rival that took its room overtook it, so it is dropped as `OVERTAKEN`.
`AtomicTest.norIsADebitThatWasRevoked` gives `OUT_OF_BOUNDS` without the fix.

**The first fix left two cases,** because it counted only the writers that were staged when the part arrived.

- A new leader dated each part as it inherited it, and so before some atomic parts that were really older. Now all inherited parts arrive after all inherited stagings.
- A credit may be staged and answered after the debit arrived, and before the rival that overtakes it began. Then there was room at every moment. An overtaken part cannot be starved, so it now counts every staged writer.

`AtomicTest.norOneThatWasStagedBeforeTheCredit` failed with and without a change of leader. Reads take their moment at the leader that serves them, after it has inherited everything, so they had no such case.

**Who found the two.** Second readers of the first fix. A tester of leads then showed the first on real processes.

**Cost.** After an election, an inherited part's refusal can wait for an atomic part that was really younger.
