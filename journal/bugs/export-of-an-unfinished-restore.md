# `export` passed off an unfinished restore as a cluster's data

**How it showed.** A reader of the restore saw that a node which stopped during one, or during an import, exported what had been loaded so far, and said nothing.

**The cause.** The catalog records that a restore is under way, and `export` never looked.

**The fix.** It says so first, and exits with 1.

**Not chosen.** Refusing would lose the last copy of that data, if the backup is gone too.

**A second fix.** The files did not record it, so `import` took them. Each now does, with its catalog's version, and the newest decides. `import` stops until `--allow-missing`.

**Cost.** A node that stopped before it had heard of the restore's end says so too, and so does `import` if it has no other's files.

**Test.** `UnfinishedRestoreExportTest`, which takes only a restore's first step. It failed before. `ExportProofTest` has the node that had not heard of the end.
