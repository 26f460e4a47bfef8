# `import` doubted transactions that its own copies settle

**Found by** a tester of imports under load.

**How it showed.** After any crash with atomic transactions in flight, `import` stopped and said that they "may have been confirmed", even with all five folders intact. Under load that was 90 to 215 parts, each to be checked by hand.

**Cause.** `StagedVerdicts` was written when no copy could be shown to be complete, so any missing part could have been on a lost disk. `ExportProof` came later, and only decided whether to ask for `--allow-missing`.

**Fix.** An atomic transaction is confirmed only once its BEGIN and all its parts have committed, and its ticket stays open until each part has landed. So it was never confirmed if its shard's copy is complete, and

- the ticket is open, and one collection with a complete copy has neither its part nor a receipt; or
- the ticket is not open, and the part is still staged in a complete copy.

| Not chosen | Why |
| --- | --- |
| Require complete copies of all its collections, as the tester proposed | One that lacks the part is proof enough, and a ticket that is not open has no list of collections |
| Trust a complete collection without the shard | The part may have landed there and its receipt been forgotten, while the shard's copy lags |

**Tests.** `StagedVerdictsTest.completeCopiesRefute…`.
