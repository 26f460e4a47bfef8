# Readers passed over holes in the history

- **Found by:** a tester of storage.
- **Symptom:** after [the insert hint](shared-insert-hint.md) had dropped rows, a page went from revision 9 to 12 with no error. Streams, snapshots and backups read the same rows, and a copy of the state carried the hole to other members.
  A displaced value that was lost stopped the node at each read.
- **Cause:** a scan of the history took whichever row came next. The files are well formed, so no checksum shows a hole.
- **Fix:** every scan checks that its rows follow each other up to the collection's revision. A page ends before a hole.
  - A read that begins in one waits while `HistoryHealer` asks the other members for those changes, and stores them.
  - If all say that they lack them, it fails with `DATA_LOSS`. If one is silent, it fails with `UNAVAILABLE`. Keys are served all along.
  - `HistoryScrubber` reads once what formats up to 9 stored, so that followers heal too. Its progress is in the state, so whoever gets a copy with a hole goes on to heal it.
- **Not chosen:** replacing the member by a copy, as for other damage. One stray deletion wipes many groups on its node, so after some weeks every member may have a hole somewhere, and three that gave up their state would stop the group.
- **Cost:** one more lookup for a page that reaches the end, and one slow read of the old history. The row of the revision has a second number, and there are two new messages.
  What a key held before a change is unknown if that value was written in a hole which has yet to be healed.
- **Test:** `HistoryHolesTest` starts a cluster that `25a6fc9a` really damaged, with holes on one, two and five nodes. `StoredValuesTest` has members with different holes, and lost displaced values.
