# A follower that resumed skipped a replacement cluster's changes

**Found by** a tester of the connectors.

**How it showed.** A cluster was replaced at the same addresses. One call of a client read a collection's changes from 0. Its follower then resumed after the old cluster's revision 2, and skipped two changes with no error, in all three clients.

**The cause.** A client kept one cluster ID for each collection. Any page overwrote it, and any `OUT_OF_RANGE` erased it, so a plain retry passed too. Java's `changes` did not carry the ID from page to page either.

**The fix.** The ID is never erased or replaced. Once a second cluster has given the collection's changes, every cluster refuses a bare revision of it, except that of a follower which has begun anew. `changes` now takes the cluster's ID, as `followChanges` does.
Remembering which revisions came from which cluster was considered. Two clusters give out the same numbers, so it would still guess.

**Cost.** At first there was no exception, which [broke the manual's recovery](follower-never-recovers.md).

**Test.** `ReplacedClusterTest`, `scripted.test.ts` and `test_replaced_cluster.py`. All failed before.

**Since then,** [every position names its cluster](revision-of-another-cluster.md#the-fix), and these guesses and their tests are deleted.
