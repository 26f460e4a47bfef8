# An earlier build's folder was taken for damage

**How it showed.** A node that was started on the folder of an earlier build set its state aside as damaged, and crashed. The earlier build could not start on it again either.

**The cause.** The rows, the column families and a commit's entry had changed, but the format was still 4. `FormatsTest` would have failed, but its folder had been recorded again.

**The fix.** The folder's format and the wire's version are 5, and the first recording of format 4 is back. Never record a released format again.

**The test.** `FormatsTest.aFolderThatAnEarlierBuildWroteIsReadOrRefusedByItsNumber`, which fails with the format at 4. The recording of format 5 has each kind of value and each short form of an ID, in the
state and in the log. It also has values that the history leaves out or has displaced, a receipt with a row of its own, and a staged part. The keys, and the changes in the state, must equal what the recorded cluster answered.
The ledger's rows and entries are in the folder, but no command reads them from a stopped node, so they are not pinned.

**The cost.** Folders of format 4 are refused. Their data moves by the old build's `export`, and `import`.

**A second reading.** By reading: the format is checked before the log or the store is opened. Nothing was found.
