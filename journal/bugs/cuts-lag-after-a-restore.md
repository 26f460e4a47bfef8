# A restored cluster's cuts lacked confirmed transactions

**How it showed.** A tester of backups turned the feed on in a new cluster, restored 100 payments, confirmed 30 more and backed up. A restore of that verified backup had 100.

**Cause.** The replica counted each loaded row as an entry of its feed, and the leader's own `Feed.position` did not. After a restore the leader refreshed a list of fields by hand, and that one was not on it.

**Fix.** There is no list any more. While it loads, a `LeaderRole` decides nothing else. Once the last batch is saved, `LeaderRunner` replaces the role with one that is built from the rows, as after an election.
The old one only answers the long polls that it still holds. Tickets and the attempts of cuts go on above those of the old role, since the term is the same.

**Not chosen.** Stepping down would cost an election in every group. Keeping loaded rows out of the feed would change what an old log entry does when it is replayed.

**Cost.** None outside a restore.

**Tests.** `SoundBackupTest.aClusterWhoseFeedWasOnDuringItsRestoreIsBackedUpWhole`.
