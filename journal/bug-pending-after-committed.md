# A lookup said pending after the caller had been told committed

**How it showed.** A ledger shard changed its leader just after a commit was answered. The successor told a lookup `PENDING`.

**Cause.** A commit is answered before the ledger records it, and the successor answered from the ledger alone. Hearing from the parts once is not enough either: a deposed coordinator's COMMITs can land, and be answered, after that.

**Fix.** For each lookup of a name whose ticket it has inherited, a successor asks the parts with PEEK. It answers once the ticket is closed, or one part has said that it is not committed (`InheritedLookups`).
The checker's and the audit's `name-fate` no longer excuse such a lookup.

**Test.** `LookupAfterCommitTest`.

**Cost.** That lookup takes one more round. If all the parts that could still be open are silent, it times out, where it used to say `PENDING` and show the parts that had landed. Answering a commit only once the
ledger has it would have cost every transaction a third round.

**Not covered.** A submit or a decline that runs out of time says `PENDING` as before, and so can the fate inside an error or inside the loss of another attempt's submit.
