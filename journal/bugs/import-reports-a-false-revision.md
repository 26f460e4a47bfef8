# An outcome's revision was not its key's after an import

**How it showed.** A tester of imports took a collection from a copy in which a confirmed part was only staged. The outcome said revision 1, the key had 2³⁹ + 1, and a check of the first was `STALE`.

**Cause.** A staged part lands at a new revision, and the recorded outcome kept the old one.

**Fix.** The outcome gets the new revision.

**What would not do.** The key cannot have the old one. The copy may lack an add that came before it, so one revision would name two values, and a stale check would pass.

**Cost.** A revision that a client kept from before the import is stale, so it reads again.

**Test.** `ImportedLedgerTest` draws staged parts, and compares every revision.
