# `status` took a handover for a failure

**How it showed.** `CommandsTest.aLocalClusterOutlivesItsCommandAndKeepsItsFileAndItsData` failed once. Just after `cluster up`, `status` said "It can take 1 more failure", and node 0 was `WAITING`.
The table had 28 leaders for 21 groups, so leaders were changing while it asked.

**The cause.** Leaders go to their home nodes in the half minute after a start. During each handover a member knows of no leader, and `status` does not count such a member. It asked only once.

**The fix.** If every node answers and some group has a member without a leader, `status` asks again for up to 2 s, and reports the last answers. The test was not changed.

**The test.** `HealthTest.aHandoverIsNoFailureButAMemberThatStaysWithoutALeaderIs`.

**What it cost.** `status` takes 2 s longer beside a node that answers it but is cut off from its peers, or has stalled. A node's own state still shows `WAITING` during a handover.
Nobody else has yet tried to break this fix.
