# A client's snapshot could mix two clusters

**Found by** a tester of the clients.

**How it showed.** A proxy switched to an imported copy of the cluster after a snapshot's first page. The snapshot held half of a transfer, and had a valid cursor, in all three clients.

**The cause.** A snapshot is many calls, and neither a page token nor a cut names its cluster.

**The fix.** The first page tells the cluster's ID. Each later scan, the cut and each page of changes names it, and any other cluster answers `OUT_OF_RANGE`.

**What failed.** The first fix listed the collections before and after, to compare the ID. That missed an address that went to another cluster and back, and made every snapshot need the directory's majority.

**Cost.** An optional field in scans and cuts. A client's snapshot needs nodes that know it.

**Test.** The snapshot cases of `ReplacedClusterTest`, `scripted.test.ts` and `test_replaced_cluster.py`.
