# An erasure left values in a history that had been healed

**Who found it.** A tester, by reading. A test then showed it.

**How it showed.** A member's history had a hole, which another member filled. After an erasure, that member still stored a long value of an erased key.

**The cause.** The sweep deleted a displaced row only if the commit's row had left its value out. Healing writes displaced rows for every long value of a change, and whole commit rows that leave nothing out. So there were displaced rows that no commit named.

**The fix.** After the commits, the sweep goes through the displaced rows themselves. Their keys have the revision and the key. That also covers such rows on existing disks, at the next erasure.

**The cost.** The sweep reads the collection's displaced values once.

**The test.** `StoredValuesTest.anErasureAfterHealingLeavesNoValue` fails without it, for both kinds of hole.
