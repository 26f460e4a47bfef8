# A counter expired before `import` had loaded its holds

**How it showed.** A tester of exports found it by reading. A hold was due before its counter, and its add would have cancelled the counter's expiry. In a slow import the counter expired first, and the hold then made a new one from zero.

**Cause.** A counter that adds nothing itself was loaded with its expiry in the first pass, and its holds in the last.

**Fix.** Every counter gets its expiry in a last pass, after the holds. The cost is a second write of each counter that expires, and one more read of its file.
An import with the ledger has no passes, since nothing lapses until every key is loaded.

**Test.** `ImportExpiriesTest.aCounterOutlastsTheWaitForItsHolds`.
