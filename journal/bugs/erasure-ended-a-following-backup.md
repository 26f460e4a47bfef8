# An erasure ended a following backup

**Found by** a tester.

**How it showed.** A collection's last written key was erased during the first copy of `backup --follow`, which exited with 1 and had no cut.

**Cause.** A changed anchor counted as falling behind, and a new chain that falls behind gives up, so as not to copy for ever.

**Fix.** The copy goes on, by [the anchor's outline](erasure-dropped-a-backups-points.md), which a running backup has at any cluster version. If an erasure does still break a new chain, another begins.

**Test.** `BetweenBackupsTest.anErasureDuringTheFirstCopyDoesNotEndIt`.
