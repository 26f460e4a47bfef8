# Following a final loss needed the right to write

**Found by** a tester, as a lead.

**How it showed.** By reading: a token that could only read one of the final loss's collections got `PERMISSION_DENIED` from `transact`, though its fate showed that loss.

**The cause.** All three clients fetched the loss with a resolve, which needs `write` in each of its collections.

**The fix.** They look it up, since it has ended.

**Cost.** None.

**Test.** Seven cases of `retry-cases.json` now expect the lookup.
