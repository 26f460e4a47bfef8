# During a restore, reads called confirmed keys absent

**How it showed.** A tester of backups kept readers running. They got 404 for a collection, and then 200 without its key.

**Cause.** Each group was shut by itself, and a collection served before that. One that did not exist yet could not be shut at all.

**Fix.** The directory records `Catalog.Restore` before the first collection, and again at the end. A gateway whose catalog has any of those collections therefore knows of the restore, and one that lacks a name fetches the catalog anyway.
It refuses every call but a ping until a fresh catalog says that the restore has ended. The shards still shut themselves, for a gateway that has heard nothing.

**Cost.** One test of a field for each call. The steps of a restore have changed, so the command must be of the nodes' version, and a restore that an earlier version began cannot be finished.

**Tests.** `RestoreTest.everyCallIsRefusedAtEveryStepOfARestore` and `aLateCopyOfTheFirstStepShutsNobodyOut`.
