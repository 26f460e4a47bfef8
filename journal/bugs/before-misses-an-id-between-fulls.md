# `restore --before` refused an ID that landed between two full backups

**How it showed.** A tester of backups ran `backup --full` twice, with a mistake in between. The restore found no cut before it.

**Cause.** The search read only feeds, and that ID is only in the later chain's rows.

**Fix.** `CutFinder` reads the rows too. An older chain that does not know the ID ended before it, so its last cut is taken.

**Cost.** `--before` may read the shards' rows of each chain.

**Tests.** `RestoredNamesTest.theCutBeforeAnIdThatLandedBetweenTwoFullBackupsIsTheOlderOnesLast`.
