# A missing log file cost more than it held, or went unnoticed

**How it showed.** A tester deleted single files of a stopped node's log, which the manual forbids. Without the oldest, `export` gave 110 keys, and after one start 90: the later entries were discarded with no copy.
Without the newest, after a reboot, `export` gave a short copy and no warning.

**The cause.** A start discards a group's entries if the records before them are missing, and only damage within a file was set aside. And a log without its newest segment is a sound, older log.

**The fix.** Such a start first copies the remaining segments to `*.damaged`. `log/NEWEST` names the newest segment, and `export` warns if that is gone.

**Tests.** `MissingSegmentTest`, and `LogFolderTest.soIsOneThatHasLostItsNewestSegment`.

**Cost.** That start needs room for a second copy of the log. Each new segment costs one small write, which is not synced.

**What is left.** A start does not read `NEWEST`, since a copy of a running node's folder would often fail it. So once a node has run without its newest segment, its disk is an old one like any other, and an export of it has no warning.
That breaks no promise. It was [never promised](../../docs/concepts/not-promised.md#failures) that an export has every confirmed write, only "the keys of one surviving replica", and [nothing can show](../../docs/operating/new-cluster.md#what-does-not-move)
whether any are missing. Export before you start a node whose files you doubt.
