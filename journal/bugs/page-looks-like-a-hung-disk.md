# One page of changes looked like a hung disk

**Who found it.** A tester, on real processes.

**How it showed.** Keys were loaded 10,000 at a time, and later overwritten ten at a time. A page of those changes with their old values was never answered, and two leaders in turn were shunned as stalled.

**The cause.** Each old value was found by reading the whole row of the commit that wrote it. The page ended only by the size of its answer, and any store task of 5 s counted as a hung disk.

**The fix.** `PriorLookups` reads such a row once for all of a page's changes, and ends the page after 64 MiB of reads. One change stops looking after 1 GiB, and its further old values are then left out, as those beyond a megabyte always were. Otherwise no reader could get past it.

A read or a batch of lookups now counts as begun anew with each row, so only a row that does not come is a stall. A save that copies gigabytes goes in rounds of at most 16 MiB or 200 ms.

**What is left.** One seek across very many deleted rows is a single call into RocksDB, and is not bounded.

**The tests.** `StoredValuesTest.aPageReadsEachLargeCommitOnceForAllItsPriorValues` and `aPageEndsWhenItHasReadEnough`, and `RocksStoreTest.aReadOfManyRowsIsOnlyAsOldAsItsLatest`.
