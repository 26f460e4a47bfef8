# An earlier build's folder was taken for damage

**How it showed.** A node that was started on the folder of an earlier build set its state aside as damaged, and crashed. The earlier build could not start on it again either.

**The cause.** The rows, the column families and a commit's entry had changed, but the format was still 4. `FormatsTest` would have failed, but its folder had been recorded again.

**The fix.** The folder's format and the wire's version are 5, and the first recording of format 4 is back. Never record a released format again.

**The test.** `FormatsTest.aFolderThatAnEarlierBuildWroteIsReadOrRefusedByItsNumber`, which fails with the format at 4. The recording of format 5 has each kind of value and each short form of an ID, in the
state and in the log. It also has values that the history leaves out or has displaced, a receipt with a row of its own, and a staged part. The keys, and the changes in the state, must equal what the recorded cluster answered.
The ledger's rows and entries are in the folder, but no command reads them from a stopped node, so they are not pinned.

**The cost.** Folders of format 4 are refused. Their data moves by the old build's `export`, and `import`.

**A second reading.** By reading: the format is checked before the log or the store is opened. Nothing was found.

**Two layouts share the number 4.** Refusing all of it also refused the folders of `630ad18`, whose rows and entries format 5 only extends: every later field is read only if it is there.
The layouts differ in their column families. `32026fb3` divided `keys` into `keys-0` to `keys-3`, just after `f39f4078` had made the last change to the rows, and RocksDB lists the families without opening the store.
So a folder of format 4 that has `keys-0` is taken on. One whose families cannot be read is refused as before, and left as it is.

**Whole clusters are recorded too,** by `630ad18`, `db99b57e`, `5ce98472` and `a215f06b`, which pins the ledger. Each has staged parts and open partials both in its rows and in its log, and a booking that has landed by half.
`RecordedClustersTest` failed on the first until it was taken on. The recordings keep their ports: a folder names its peers, and nodes can move only one at a time.
