# An import called a confirmed commit lost, and it landed twice

**How it showed.** A tester of imports took the ledger from a copy that had only a payment's BEGIN. The collections held the money, and had pruned the change. The import recorded a retryable `INTERRUPTED`, and the retry paid again.
A whole commit became a partial in the same way, once a collection had forgotten a part that only checked.

**Cause.** No trace of a part was taken for proof that it had not landed. An export could not tell a ticket that had yet to arrive from one that was forgotten.

**Fix.** An export has each collection's watermarks. A begun ticket that one covers is in doubt, unless it is atomic and has landed elsewhere, or no write of it can be in the copies.
A loss is retryable only if each of its collections has a copy, and none has forgotten it. Any other is `UNDONE`, and needs `--allow-missing`. So does a lagging ledger beside pruned changes.
A shard with no copy takes the latest horizon of the others, not 0, so its expired names stay expired.

**What would not do.** To doubt every begun ticket of a collection that has pruned anything stops each import of sound copies under a retention.
A watermark of another collection, or of another shard, proves nothing: it also covers tickets that it was never about.

**Cost.** Exports have format 4, and more imports stop for a choice. A part that the operator includes has no revision, since none is known.
[Two limits remain](../../docs/known-issues.md#limits-that-no-fix-can-remove), where no copy has the name or its parts.

**Test.** `ImportedLedgerTest` draws pruned changes, forgotten receipts and parts that only check.
