# A rescan showed the wrong key as stuck, and could not be skipped

**Found by** a tester.

**How it showed.** The entry that a rescan was stuck on was deleted, and the next one failed too. The consumer still showed the first, and `skip` refused.

**Cause.** A failure was written to the place only if that had none. In a rescan the next change can become another while the place stands still.

**Fix.** It is written once for each change.

**Test.** `ConsumersTest.aRescanThatIsStuckOnAnotherKeyByNowShowsAndSkipsThatOne`.
