# A client's snapshot could mix two clusters

**Found by** a tester of the clients.

**How it showed.** A proxy switched to an imported copy of the cluster after a snapshot's first page. The snapshot held half of a transfer, and had a valid cursor, in all three clients.

**The cause.** A snapshot is many calls, and neither a page token nor a cut names its cluster.

**The fix.** The client asks for the cluster's ID first and last, and fails with `OUT_OF_RANGE` if they differ.

**Cost.** Two more calls for each snapshot, whose answers list the collections. By the code, those need the directory's majority, so a client's snapshot now fails without it. No test shows that. The cure is to name the cluster in the answers to scans and cuts.

**What is left.** An address that goes to another cluster and back within one snapshot is not noticed. That would need the ID in every request.

**Test.** The snapshot cases of `ReplacedClusterTest`, `scripted.test.ts` and `test_replaced_cluster.py`.
