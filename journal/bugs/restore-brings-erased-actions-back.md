# Erasures and backups

Reading the code showed two faults, both in the ledger. An erasure takes the actions from closed partials, and from their copies in the feed.

**The anchor.** If the last entry that a backup had copied was such a partial, its checksum changed, and `backup` blamed old disks. A retention of partials does not do that, since it leaves the feed alone.
Beginning a new full backup, as for a collection, would cost a whole copy. From cluster version 14 an anchor covers the entry without its actions. Only an anchor from before the upgrade can still differ, and then a new full backup begins.

**The values came back.** A backup has the partial as it was, and a restore of a cut after the erasure loaded its actions. Keys were right, since the erasure's deletes are changes, and a restored cluster has no old changes.

| Option | Verdict |
| --- | --- |
| A new full backup after each erasure | Erasures may be daily. Until the copy ended, the latest cut would have the values |
| Strip all closed partials of a collection that an `erase-…` transaction wrote | It needs no new form, but loses the actions of other keys |
| Put the swept rows in the feed again | Each replica sweeps in its own time, outside the log's order |
| **Put the erasure in the feed** | Built. A restore applies those in its cut to the partials that were closed before them |

A full backup can read a shard's rows after an erasure was logged and before its sweep, and its feed then begins too late. So the first page of rows also lists the erasures that are not yet swept. `ErasedBackupTest` reaches that window behind a thousand other partials, at which the sweep pauses.

**The values were in the new cluster's files.** "Keys were right" was true only of what a client saw. A restore loads the rows and then every change, so each erased value went into five new logs just before its delete.
A tester saw that in the code, and then found the values with `grep` after both restores that were tried. Erasing again in the new cluster would need a rewrite of every store, and the values would have been on its disks meanwhile.
So a restore now leaves out each value that an erasure in its cut covers. It does so only if the cut has the revision at which the range was empty, so that no restored key can differ.

The backup's files still hold the values, as they hold every deleted one. Only a new full backup, and deleting the older, ends that.

**The format.** A build without cluster versions would restore a dropped collection as a live one. The manifest's number is now 3 whenever its catalog is at version 14, also in a chain that began earlier. At 13 it stays 2, so that an upgrade can be rolled back with its backups.
