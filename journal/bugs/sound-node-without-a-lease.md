# A sound node with no record of its lease counted as a third bad disk

**How it showed.** After [no row became no lease](leases-never-granted.md), ten of 10,000 seeds failed with "asks about other nodes, though nobody was away for long". Nothing was lost, but a short outage asked for an order.
In each, a group had one or two lost disks, and other voters with no record of a lease made three.

| Those voters | Seeds |
| --- | --- |
| Had just joined, were founders of a new collection, and had never heard from the directory | 58001741, 58005412, 58008449, 58009696 |
| Had whole logs, but stores that had just been salvaged without their catalogs | 58003081, 58004949, 58009003 |
| Had whole logs and seemed sound, but had saved no lease since an earlier repair | 58003405, 58004605, 58005253 |

**Cause.** Only a node's own store knew of its lease. Without that record it holds just what it would if it had been replaced long ago, so it cannot count as present on its own word.

**Fix.** Another voter's word can do.

- The directory's answer says how old the oldest lease is that it honours, among nodes that are not retired. It also honours one from the moment that a node joins, so that date holds for later nodes too.
- A node saves that date with its own (`DirectoryContact`), but only if its catalog shows no move under way, and its logs show all that have ended. A probe's answer carries it.
- A voter with no record counts as present if a voter that has lost nothing, and has a log, has such a date within the lease (`ProbeAnswers.vouchesForAll`).

That is safe: a move that had ended by then is in that voter's log, which is on the same disk as the date. A later one keeps witnesses for any node that misses it, until a lease after that date.
A move that was under way would be neither, since the directory may have let its witnesses go before a new term gave everyone a lease. That guard has no test: each scene that we found was also stopped by the search for a later configuration.

**Tests.** `aNodeThatHasJustRecoveredItsStoreIsNoThirdBadDisk` in `FormerClusterTest`, and `aFounderOfACollectionThatHasJustJoined…` in `LeaseTest`, fail without the fix. `LeasesTest` holds the directory to its word.
`norDoTwoFoundersThatDiedBefore…` has a voter that must not vouch. The ten seeds play differently now. They were also run on `46133bc1` with only the probe's new rule, and a voter's own date for the oldest, which leaves their faults the same. All pass. No judge has changed.

**Cost.** A probe's answer has 8 more bytes, and the directory's up to 5, within version 7 of the wire. The cached catalog has one more row, which may be absent. A node that joins and never starts keeps witnesses for a lease, as one that has just died does.
[A retired node that starts with its data](../former-cluster-limits.md#the-retired-node) can now do its harm also if it has no record of a lease.

**Rejected.** A lease with a new node's identity, or no vote until it has saved one. Neither helps a salvaged store, and the second would stop five nodes from making a collection until a replacement had started.

## What is left

One date stands for all nodes. So nobody vouches once a node that is not retired has been silent for a lease, or moves have been under way for as long. A voter with no record then counts as bad, until it has saved an answer: for seconds, unless one of its
groups has no leader in the middle of a move. A date for each node and group would narrow that, but would make each answer and each save grow with the cluster, to spare one command after three mishaps at once.
The expected failure is `knownIssueItStillIsWhileAnotherNodeIsLongDown`.

If no voter that has its log has any record, no rule can help. They hold what they do in `storesThatForgotTheirAbsenceStartNoFormerCluster`, where going on would lose writes.
