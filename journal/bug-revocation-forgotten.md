# A node forgot a revocation that it had confirmed

**How it showed.** A tester revoked a token, saw a node answer it with 401, and cut the power. During the cold start that node took the token's `proceed-without`. In another run
the token read data, 12 s after `token revoke` had said that all nodes refuse it.

**Cause.** A node confirmed once the event was in its catalog in memory. That is flushed from 200 ms to 5 s later.

**Fix.** It confirms after the flush.

**Test.** `RevocationTest`.

**Cost.** Each revocation flushes the store of each node that is asked. A node whose store has stalled no longer confirms, and the command names it.
