# `export` passed off an unfinished restore as a cluster's data

**How it showed.** A reader of the restore saw that a node which stopped during one, or during an import, exported what had been loaded so far, and said nothing.

**The cause.** The catalog records that a restore is under way, and `export` never looked.

**The fix.** It says so first, and exits with 1.

**Not chosen.** Refusing would lose the last copy of that data, if the backup is gone too.

**What is left.** The files do not record it, so `import` takes them.

**Cost.** A node that stopped before it had heard of the restore's end says so too.

**Test.** `UnfinishedRestoreExportTest`, which takes only a restore's first step. It failed before.
