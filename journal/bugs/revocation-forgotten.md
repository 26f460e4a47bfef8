# A node forgot a revocation that it had confirmed

**How it showed.** A tester revoked a token, saw a node answer it with 401, and cut the power. During the cold start that node took the token's `proceed-without`. In another run
the token read data, 12 s after `token revoke` had said that all nodes refuse it.

**Cause.** A node confirmed once the event was in its catalog in memory. That is flushed from 200 ms to 5 s later.

**Fix.** It confirms after the flush.

**A second tester** asked one node through the API, and the other four forgot in the same way. They now flush as soon as they hear of it. That leaves them the flush's own time, so only a node's
confirmation is durable, and the command asks every node.

**Test.** `RevocationTest`.

**Cost.** Each revocation flushes the store of each node that is asked. A node whose store has stalled no longer confirms, and the command names it.
