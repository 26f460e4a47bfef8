# A follower could not recover after a restore

**Found by** a tester of [the fix for followers that skipped changes](second-follower-skips.md), which caused it.

**How it showed.** After a restore, a follower got `OUT_OF_RANGE`, scanned, and followed from the scan's revision, as the manual says. It was refused for the life of its client.

**The cause.** The client sent the old cluster's ID with every bare revision, even one that the new cluster had just given it.

**The fix.** After a refusal, the client asks which cluster answers now. Until a follower has begun anew, it notes the revision of each scan's first page, and of each read of no keys, as that cluster's.
Such a position moves with the pages that are read from it, so its follower can resume after an outage. Every other bare revision is still refused.

| Considered | Why not |
| --- | --- |
| A scan replaces the remembered ID | A second follower's old revision would pass again |
| Every revision from the scan's onward is the new cluster's | A restore goes back, so old positions lie in just that range |

**Cost.** One more call after an `OUT_OF_RANGE`, with a deadline of its own. A recovered follower that resumes in the middle of a page, without the ID, must scan again.

**What is left.** An old position that is the very same number as a noted one is taken for it. The two calls are alike, so only the cluster's ID can tell them apart.

**Test.** "A refused follower goes on", in `ReplacedClusterTest`, `scripted.test.ts` and `test_replaced_cluster.py`. The last also shows what is left, as an expected failure.

**Since then,** [every position names its cluster](revision-of-another-cluster.md#the-fix), and these guesses and their tests are deleted.
