# Lookups that ended unsure asked for no filter

**Who found it.** A full run of the checks, in which `RocksStoreTest.noKeyIsTakenForAbsentWhileAWriterRacesItsFilterAtFullSpeed` was still running after half an hour. No release had the bug.

**How it showed.** The test looks for 1,000 new keys, which earns a group its filter, and then writes until the filter is there. A dump of the threads had the filling thread idle, with nothing asked of it.

**The cause,** by that dump and by reading. Since [full loops leave searches to other cores](../full-loops.md), a lookup on the loop counted only if it was sure that the key was absent. One that would need the disk was counted later, off the loop, if its caller went on to ask there.
After a flush, one of the thousand could be unsure, and the count stayed one short.

**The fix.** Every lookup on the loop that gives no row counts again, and the second place of counting is gone. A group whose stored keys are read on a full loop may now get a filter that it hardly needs, within the filters' budget.

**The test.** `RocksStoreTest.aCallerThatNeverSearchesIsNeverMisledAndStillGetsAFilter` now asks only on the loop, where every answer is unsure.
