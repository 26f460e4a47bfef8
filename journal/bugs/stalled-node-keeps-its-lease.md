# A node that had stalled let one restored disk start a former cluster

**How it showed.** A tester hung node 4's log for longer than the lease, and switched it and node 3 off. Three nodes joined, and nodes 0 and 1 were drained and emptied. After a power cut the founders
started first, node 2 from a backup. A committed ID became lost, and `status` said that all was well.

**Cause.** Two fixes clashed. The directory [keeps the witnesses of a move](former-cluster.md) until a node that missed it has been silent for its lease, and counts that from its last report.
The node counted its lease from the last answer to a fetch. [A stalled node](../sick-nodes.md) sends no reports, but still fetches.

**Fix.** A node renews its lease only while it reports, so its lease never ends later than the directory thinks.

**Test.** `FormerClusterTest.norDoesItIfOneOfTheTwoHadStalledForLongerThanItsLease`. The model has one lease for both sides, which is now true.

**Cost.** A node that has stalled, or could not be called, for ten minutes before a power cut counts as having been away. If the directory has then lost a disk, it waits for `proceed-without --unlisted`.

**A second tester** lost the write again. Two nodes that had long been off came back for 3 s. Their first reports were lost, and their fetches were answered, so they had fresh leases that the directory knew nothing of.
The directory now counts what renews a lease: a node has none only if it has not fetched for that long, counted from the start of the leader's term at the earliest. `aFetchKeepsTheWitnessesUnderALeaderThatHasLongHadNoReport` has the scene.
So being `ABSENT` no longer frees a witness, and for one lease after the directory changes its leader, nor does any silence. The first test now expects the drains to wait for the lease.
