# Resolving the next ID of a sold-out name made it retryable

**Found by** a tester of the clients.

**How it showed.** `N` was sold out. An application that had crashed resolved `N~2`, and was told to retry. After a restock, a second delivery of `N` committed as `N~3`, in all three clients.

**The cause.** `RetryAdvice` looked only at attempts after the loss, and otherwise went by its own reason. `RESOLVED` is retryable, though it says nothing of the data. Both checkers had the same rule.

**The fix.** An ID that was resolved unseen goes by the last attempt that ran, whatever its number. The clients [no longer walk on](undone-name-lands-again.md) against the advice either.

**Test.** `RetryAdviceTest.anIdThatWasResolvedUnseenGoesByTheLastAttemptThatRan`, and a case of `retry-cases.json`. Both failed before.
