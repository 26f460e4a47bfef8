# Only the end of a long log was set aside

- **Found by:** a review of [the fix for long logs](log-too-long-to-replay.md).
- **Symptom:** beside a damaged state, the copy in `set-aside/` lacked the entries for which the replay had had no room, and the log was then reset. With a log just under that limit, the start ran out of memory.
- **Cause:** the member took what it held for all, and encoded that in one array, which takes several times its size.
- **Fix:** `UnappliedEntries` lets such members hold an eighth of the replay's limit between them. The rest stay in the log, and are read back in pieces, each of which makes a file. The log is reset after the last.
  `set-aside` takes all of those files at once.
- **What would not do:** one file. Its format gives the entries one length of 31 bits, and its reader one array.
- **Cost:** a crash half-way leaves some entries in two files. A member that awaits its state writes its entries again only if it holds them or they are one piece, since a crash between pieces would lose the later ones. Otherwise it pins the log while it waits.
- **Tests:** in `HungFlushTest`, `aMemberThatHasLostItsStateSetsAsideAllOfALongLogInPieces` and the next.

## The same bound, missed elsewhere

| Where | What happened | Fix | Test |
| --- | --- | --- | --- |
| A restart | It counted the bound from where the last checkpoint ended, so a second hung flush doubled the log | Count from the oldest entry after a base | `aRestartAfterACheckpointThatHungGivesTheLogNoMoreRoom` |
| Elections | A stalled node with a full log elected a leader that could not commit without it | It gives no vote | `aStalledNodeWhoseLogIsFullElectsNoLeaderThatWouldNeedItsEntries` |
| A failed second read | The node said that its state store had failed, and called that a bug | It names the log and the disk | `aLogThatCannotBeReadAgainStopsTheNodeForItsDisk` |
| `export` | It held the whole log, and all that it applied | It reads entries again, and saves after each megabyte | `LongLogExportTest` |
| The upgrade from format 5 | It held the whole log to learn the founders | The node's limit | None |
