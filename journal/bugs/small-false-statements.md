# Small false statements of the API, the benchmark and the console

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After `n~999999999` was lost, the advice was `n~1000000000`, which is refused | the next attempt was always one above the highest | it is then the highest number that is known to be unused. If none is known, `next_id` is empty and the message says so | `NameFateTest.theNextAttemptIsOneThatAnIdCanCarryAndThatIsUnused` |
| `bench` called a booking wrong that had landed and then expired | every error was taken to mean that nothing had landed | an expired booking counts as unchecked | `AuditTest.aBookingThatLandedAndThenExpiredIsUncheckedAndNotWrong` |
| The console called `..` unknown, opened `sp` for ` sp `, and after a timeout told each part that the cause was elsewhere | a URL drops such a segment, the search box trimmed, and a timeout records no part's reason | it says that a URL cannot carry the ID, keeps and quotes the spaces, and says that no cause is recorded | `ConsoleTest.itSaysNothingFalseOfOddIdsOrOfATimeout` |

**Cost.** None.

**A second reading.** By reading, a gap is offered only where no dropped loss can lie, and an expired booking is never counted as checked. Nothing was found.
