# An undone name's `nextId` was spent, and its losses advised a retry

**How it showed.** A tester of backups sent `pay~2` after `pay` had landed, and restored to before both. `nextId` was `pay~2` for ever. A resolved attempt of an undone name was called retryable.

**Cause.** The row of a name that has landed does not list later losses, and the restore freed the name without adding them. `RetryAdvice` looked only at the latest attempt.

**Fix.** A first reading of the backup finds those losses, and the second lists them in the name's row. No loss is retryable while an attempt of its name is `UNDONE`, and that attempt is never dropped from the list. A repair is the exception, since its partial still needs one.

**Cost.** An application that lands an undone name again must also decide for itself to go on after each loss.

**Tests.** `RestoredNamesTest.anUndoneNameLandsAsItsNextIdAndNoLossOfItIsRetryable`.

**Clusters that were restored before that fix** kept their short lists, also after an upgrade. Finding them all would take a scan of every shard. Instead, the submit that meets a spent `nextId` adds that loss to the name's row, and its answer has the next number.
So an application that follows `nextId` gets one replayed loss for each attempt that was left out. Only the attempt that is being offered is added: a lower one may have been dropped from a full list, and would be counted twice. No format changed.
`CoordinatorTest.aSpentAttemptThatItsNamesRowLacksIsNotOfferedAgain` puts an older row back to make that state.
