# A restore gave an expiring key its whole time again

**How it showed.** A tester of backups let the latest expiry lapse before a full backup. A key with 89 s left expired 150 s after the restore.

**Cause.** The clock of a collection's timers was guessed from the timers that were left.

**Fix.** Each page of rows carries the clock's last logged reading, the manifest keeps it, and the last batch sets it. Rows are read before the first cut, so no key expires early.

**Cost.** None.

**Tests.** `RestoreTest.aKeyKeepsOnlyTheTimeThatItHadLeftWhenTheLastExpiryWasSet`.
