# An erasure dropped a backup's points

**Found by** a tester.

**How it showed.** The erased key was in the last change that the previous run had copied. The next run began a new full backup, and no cut between the two runs could be restored.

**Cause.** A backup proves that it has one history by the checksum of that change, which the erasure had rewritten.

**Fix.** The anchor also has an outline: the checksum of the change's revision, transaction and keys. That is accepted only if the change now has a delete. Replacing the full checksum would have passed a history in which the same ID wrote other values.

**Cost.** Four bytes for each group in the manifest, from cluster version 17. Below that, a new run still begins a new full backup.

**What is left.** A tester found that an anchor from before version 17 has no outline until its collection is written again. Filling it in takes a call to every idle collection, which a backup avoids so that one that is down stops nothing. `BetweenBackupsTest` has the case as a known issue.

**Test.** `BetweenBackupsTest.noPointIsLostTo`.
