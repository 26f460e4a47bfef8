# `give-up` turned a known commit into a partial

**Found by** a tester, who read the change that [stopped inventing outcomes](give-up-invented-outcomes.md).

**How it showed.** An atomic transaction was confirmed, and one of its collections died before its COMMIT. Lookups said "committed" for as long as the operator waited, and "partial" after `give-up`.

**Cause.** Any unknown part made a partial, even if the coordinator had itself seen every part staged. A successor could not believe a committed part either, because the shard logged only which collection it did without, and not which tickets it had landed in doubt.

**Fix.** The shard logs the ticket instead, before any part of it lands in doubt. For any other atomic ticket, a committed part proves that all were staged. That transaction is recorded as committed, and so is one whose coordinator had heard from every part.
The dead collection never gave its revision, so the outcome stays `withoutRevisions`, as it was first answered. `import` lands that part from the dead collection's export without asking.

**Cost.** None for a booking. A transaction that lands in doubt takes one more round.

## What is left, and why

An answer still changes if the coordinator dies with the collection, within a round of giving it.

| The transaction | The survivors have | So does |
| --- | --- | --- |
| is atomic, and no part has committed | a BEGIN and staged parts | one that the dead collection refused, whose caller has no answer yet |
| is not atomic, and the shard has not recorded it | a BEGIN and committed parts | one whose part a rival overtook in the dead collection |
| is a joint in a convoy's last blocks | a held share | one whose share the dead collection never logged |

In each row, only the coordinator's memory and the dead collection knew the difference. "Committed" would be false in the second history, which is the bug of eight bookings for one seat.
The only mend is to answer once a second group has the decision on disk. That adds a round to every booking, for a fault that takes three of five disks, so it was not built.

We also weighed giving such a transaction no outcome: an error, or a fourth kind. The error would hide from the operator the very transactions that need looking at. A fourth kind would say no more than a partial whose parts are all `LANDED` or `UNKNOWN`, and would break every program that switches over outcomes.

**Tests.** `GivenUpTest`, which has the first row as an expected failure, `StagedVerdictsTest` and `GiveUpSeedsTest`.
