# `backup transactions` listed some twice

**Found by** a tester: 300 had landed, and 317 were listed.

**Cause.** During a rotation both chains copy the feeds, and the command listed each chain by itself.

**Fix.** `BackedUpLandings` skips the positions that it has read, in a chain that overlaps. Only there, since a cluster that went back to old disks gives positions out again.

**Test.** `BetweenBackupsTest.whatLandsDuringARotationIsListedOnce`.
