# A hold was given back twice after an import

**How it showed.** A tester of imports saw a stock of 10 become 14. A lapse had credited the counter, and the hold came from an older copy, with its timer. With sound copies, `--in-doubt include` did the same to a lapse that was staged only at the counter.
One that is staged only at the hold was then never credited.

**Cause.** A lapse was judged as any other name. But each run of it has a new name, so only the deletion of the hold keeps it from landing again.

**Fix.** A lapse that would be in doubt is left out, unless a copy may have pruned a part of it. If a collection lacks a transaction that another has, its holds that add to that other lose their expiries.
The import lists them, and stops until `--allow-missing`. That covers a client's own cancellation too.

**What would not do.** No copy says which holds the missing part deleted: an outcome has no keys, and the counter has only a sum. Their deadlines could narrow it for a lapse, but only by comparing the clocks of different nodes, and not for a cancellation.
To let them lapse without their adds would destroy what the operator needs to check the counter.

**Cost.** After such a tear, holds that were never given back lose their expiries too, and the operator must end them. An import of keys alone still leaves a lapse in doubt to the operator.

**Tests.** `ImportOutcomesTest.aHoldThatItsCounterMayHaveTakenBackLosesItsExpiry`, and `ImportedLedgerTest`, which draws lapses.
