# A restore into an older full backup forgot the newer ones

**How it showed.** A tester of the operator's tools restored to a point before the latest `backup --full`. Later names landed again, as did declined and lost ones. Later collections and settings were missing.

**Cause.** `RestorePlan` chose one chain, and the restore read no other.

**Fix.** The shards' rows and feeds of all later chains count as coming after the cut, and the catalog and the horizons are the latest. That holds also when the operator names one `full-N`.
A later chain's rows repeat the landings that are in the cut. A `LandingSet` tells those apart, and lists each undone one once, at a bit for each revision.

**Not chosen.** An outcome's time cannot say if it is in the cut, since it rests on a clock. A set of all IDs would not fit in memory.

**Cost.** Such a restore reads the ledger of every later full backup several times. It keeps in memory the IDs of transactions that wrote nothing, and the later attempts that were undone, resolved or shut out.
It stops at a later chain that is damaged, until the operator names the older folder.

**Tests.** `RestoredNamesTest.laterFullBackupsTellWhatCameAfterTheCut` and `aNamedFullBackupIsRestoredWithTheSoundOnesAfterIt`.
