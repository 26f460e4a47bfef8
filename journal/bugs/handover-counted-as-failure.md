# `status` took a handover for a failure

**How it showed.** `CommandsTest.aLocalClusterOutlivesItsCommandAndKeepsItsFileAndItsData` failed once. Just after `cluster up`, `status` said "It can take 1 more failure", and node 0 was `WAITING`.
The table had 28 leaders for 21 groups, so leaders were changing while it asked.

**The cause.** Leaders go to their home nodes in the half minute after a start. During each handover a member knows of no leader, and `status` does not count such a member. It asked only once.

**The fix.** If every node answers and some group has a member without a leader, `status` asks again for up to 2 s, and reports the last answers. The test was not changed.

**The test.** `HealthTest.aHandoverIsNoFailureButAMemberThatStaysWithoutALeaderIs`.

**What it cost.** `status` takes 2 s longer beside a node that answers it but is cut off from its peers, or has stalled.

## An attempt to break it

That test fails with the second ask taken out. No way was found to make the count too high, since the last answers are the ones reported. Three faults were left:

| Fault | Fix | Test, which fails without it |
| --- | --- | --- |
| With a node down, as in every rolling restart, `status` did not ask again, and could exit with 1 for a handover. | It asks again whoever is missing. | `aHandoverIsNoFailureWhileANodeIsDownEither` |
| While hundreds of groups go home, some group is between leaders at every ask. | A member says that it is between leaders, and then counts. | `membersThatSayThatTheirLeaderIsHandingOverCount` |
| The node's own state was `WAITING` meanwhile, so `/healthz` failed on all five nodes at once, though they hold calls for the successor. | Such a member does not make its node `WAITING`, nor lower the console's count. | `SickNodesTest.noNodeStopsServingWhileLeadersHandOver` |

A member is between leaders if it was in touch with its leader when it saw the handover's election begin, and for five heartbeats at most. It would believe in a dead leader for as long.
`aHandoverThatEndsWithNoLeaderShows` holds it to that.

**What that cost.** `GroupStatus` has a new field, `handing_over`. `status` also takes 2 s longer if a node is down and another is out of touch.
