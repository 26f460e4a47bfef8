# `backup verify` passed a folder with two histories

**How it showed.** Whoever made a restore stop at a later full backup of another history saw that `verify` still called that folder good. The operator would learn of it only when restoring an older cut.

**The cause.** It checked each full backup alone.

**The fix.** It then compares them as a restore does, with `Lineage`. One `full-N` folder can still be verified by its own name.

**What is left.** `backup --full` itself takes such a backup without a word, if the feed has dropped its anchors. That backup is sound by itself.

**Cost.** With several full backups in a folder, the ledger's pages of each are read up to three times more, or oftener for a shard of over six million outcomes. It was not timed.

**Test.** The system test `BackupTest.verifyFlagsALaterFullBackupThatLacksWhatAnEarlierHas`. It failed before.
