# An import let a write cancel a give-back

**Found by** a tester's check of [an earlier fix](write-cancels-a-give-back.md), which left it open.

**How it showed.** By reading only. An import of keys alone loads a counter with its expiry's adds, which make any other write fail. Past a batch's first 512 KiB of those, the adds were left out until the last pass, so a write in between cancelled them with no refusal.

**Cause.** A batch had to fit in one transaction, and to end at the same rows as in earlier builds, since its name says what has been loaded.

**Fix.** Such a batch lands in several transactions, one after another. The last has the batch's own name, so that name still means that all its rows are there, whichever build sent it.

**Cost.** A round trip for each further 512 KiB.

**Test.** `ImportExpiriesTest.theExpiriesOfCountersNeitherEndABatchNorOverfillIt` now checks that every write had its adds.
