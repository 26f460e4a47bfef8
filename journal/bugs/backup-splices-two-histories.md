# A backup joined two histories

**How it showed.** A tester of backups returned all five nodes to copies of their disks, and worked on. The next backup was called verified. Its restore lacked confirmed keys, and had others that the cluster lacked.

**Cause.** The backup compared only positions, which such a cluster gives out again.

**Fix.** The manifest keeps an `Anchor` for each group: the checksum of the latest entry that the copy rests on. `HistoryCheck` reads that entry again after each page, and for the shards also when a run starts.
`--full` is refused in that folder too, since a restore takes its chains for one history. An entry that has been pruned cannot be compared.

**Not chosen.** A check only at the start misses a `--follow` that outlasts the outage. Pages that overlap by an entry make no progress when that entry fills the page.

**Cost.** One small request more for each page of a log, up to two for a page of rows, and one for each shard when a run starts. The manifest's format is 2. One of format 1 still restores, but the next backup beside it is a full one.

**Tests.** `SoundBackupTest.aHistoryThatTheClusterHasLostIsNotContinued`, and the two after it.
