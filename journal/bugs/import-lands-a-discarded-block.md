# `import` could land what a discarded block had written

**Found by** a review of what [an earlier fix](import-doubts-a-forgotten-block.md) trusts.

**How it showed.** A convoy's block is discarded. Its transaction is sent again under the same ID, with other writes, and gets the same revision. If the best copy of the collection still holds the first block, `import --allow-missing` loaded the first writes under the second outcome.

**Cause.** The ledger confirmed a block by its IDs and revisions alone.

**Fix.** An outcome's row has the term in which it was recorded, and a shard takes a new term whenever a share of its own is discarded. So an outcome from a later term than the convoy's roster gives its shard confirms nothing. The block is in doubt, and `import` prints its keys and asks.
We first meant to compare fingerprints, but a collection's share of a joint has none.

**Cost.** A block is also in doubt if a commit of two rounds stands behind it, and that was recorded after a change of coordinator.

**What is left.** A collection records no term with a change. So in the mirrored case, in which the shard's best copy holds the discarded block, the keys are right but the outcome has the first run's result and fingerprint.

**Tests.** `ForgottenConvoyTest.anOutcomeOfALaterTermMayBeOfOtherWrites`. The mirrored case is `knownIssueAShardsDiscardedBlockLandsIfItsTransactionRanAgainAtTheSameRevisions`, which is expected to fail.
It shows only that the block lands, since the files of a second run are the same as those of the first. A fix needs a term with each change, or must doubt every such block.
