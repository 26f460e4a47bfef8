# A partial that a restore reopened could not be repaired

**How it showed.** A tester of backups acknowledged a partial, sent a repair too late, and restored to before both. The partial was listed as open, and each repair was told that it was closed.

**Cause.** The loss for `PARTIAL_CLOSED` stood, and the command and the clients rightly take that for final.

**Fix.** If the partial is not closed in the cut, such a loss becomes `INTERRUPTED`, which is retryable.

**Not chosen.** `UNDONE` would say that the repair had landed.

**Cost.** The reason of a loss changes. The ID stays lost.

**Tests.** `RestoredNamesTest.aReopenedPartialHasNoRepairThatCameTooLate`.
