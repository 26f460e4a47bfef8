# A repaired partial showed as open after an election

**How it showed.** A review found it by reading, and the manual excused it. A caller was told that its repair had committed, and the shard's leader then failed. The successor showed the partial with no closure,
listed it as open, and refused an acknowledgement because the repair was "under way". That lasted until it had heard from the repair's parts, so for as long as one of their collections was down. Nothing could be applied twice.

**Cause.** A commit is answered before the ledger records it, and it is that record which closes the partial. A successor [asks the parts](pending-after-committed.md) before it speaks of the repair's own name, but not of the partial's.

**Fix.** A repair is answered only once its record has committed (`Callers.answerAll`). Having the successor ask the parts would have let one dead collection stop the list and the feed of the whole shard.

**Test.** `CoordinatorTest.aRepairIsReportedAsCommittedOnlyOnceItsPartialIsClosedForEverySuccessor` fails without it. `closed-once`, in the checker and the audit, now counts from the repair's answer.
Seeds 0 to 299 did not meet the scene without the fix.

**Cost.** A repair takes three rounds and not two. If its shard loses its majority just then, its caller hears *pending*.

**The siblings,** by reading. No other read is stale after an election.

| Path | Why it is right |
| --- | --- |
| Any request to a new leader | It is kept until the term's first entry is applied and the state is saved (`Leader.settle`, `Member.lead`) |
| A leader's cached rows | `RowCache` and its part of `RecentRows` belong to one term |
| Lists, scans, feeds and changes | They wait for a round, and then for a save of all that is applied |
| A lookup with no round | Only of a commit that is in the store, and whose name never expires |
| Tentative reads, and changes with `local` | They say that they may be stale |
| A node's catalog | An unknown collection, and the list of collections, fetch it first |
