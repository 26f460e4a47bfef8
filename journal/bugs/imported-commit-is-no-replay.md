# A commit that an import had rebuilt was no replay

**Found by** a tester of the operator's tools.

**How it showed.** After an import with a ledger that lagged, an old ID was sent with other content. The answer was `COMMITTED` with no `replay`, and nothing was applied.

**Cause.** An outcome that is rebuilt from the collections had call 0, which means that nobody knows whose it is.

**Fix.** It gets a call's number of its own, so every later call is told that it did nothing.

**Cost.** None. No copy has its content or its time, so other content gets that replay and not a 409, and its fate gives 1970.

**Tests.** The drawn histories of `ImportedLedgerTest`, and every resend in `ImportOutcomesTest`.
