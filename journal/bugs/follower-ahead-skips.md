# A follower that was ahead of its collection skipped changes in silence

**How it showed.** `changes orders --after 5 --follow` on a collection at revision 1 waited, showed revision 6, and exited with 0. Revisions 2 to 5 were
written while it followed. This is what a follower with a saved revision meets after an import, where revisions start again from 1.

**Cause.** "Nothing after 5 yet" and "there has never been a 5" had the same answer, an empty page.

**Fix.** Every interface and client gets its pages from `CallRouter.awaitChanges`, which now refuses an `after` above the leader's revision. That revision is
confirmed by a round, so a follower is never refused because a leader is new or deposed. A node's own copy may lag, and is not judged. `LongPolls` answers a reader
who is ahead at once: in the half second that it would have waited, the collection could overtake it.

The same mistake elsewhere:

| Position | Before | Now |
| --- | --- | --- |
| A cursor of the feed of partials, ahead of a shard | refused, unless a long poll let the shard overtake it | refused at once |
| Another cluster's cursor, not ahead | skipped that many partials in silence | the cursor carries a hash of the cluster's founding, and is refused. Cursors of version 1 are still read, since readers have saved them |
| A page token of a scan or of the open partials | is a key, and means the same everywhere | the same |
| Another cluster's revision, not ahead | skips | the same: a number cannot say where it is from. The manual says to drop it, and the header `landfall-cluster` pins a reader to a cluster |

**Options.** `OUT_OF_RANGE` would suit the words, but programs take it for "pruned" and go on from `prunedThrough`, which would be 0. It is `INVALID_ARGUMENT`, as for a
cursor. A check in each client would have left out HTTP and gRPC.

**Tests.** `StreamsTest.aRevisionThatTheCollectionHasNotReachedIsRefusedByEveryInterface`, `aCursorOfAnotherClusterIsRefused…` and
`CollectionTest.aFollowerWhoIsAheadIsAnsweredWithoutWaiting`. All failed before.

**Cost.** A cursor is 5 or 6 characters longer. The hostile client used a revision of 2^60 to make its long polls wait, and now polls an idle collection.

## A cluster that started empty

This stayed open until [every position named its cluster](revision-of-another-cluster.md#the-fix).

A restore leaps by a random 2^40 to 2^41 revisions, so it refuses the old cluster's. But two clusters that both started empty get the very same request, and either cure breaks programs that follow the manual:

| Cure | What it breaks |
| --- | --- |
| Each cluster starts at a revision of its own, such as its founding time in microseconds, which fits JavaScript's numbers | The promise that revisions count from 1, and every follower that checks for a gap from 0 |
| A revision is refused without `cluster` | Every program that pages or resumes with `after` alone |
