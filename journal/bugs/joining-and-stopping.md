# Four small faults of `init`, `--join` and `host down`

| How it showed | The cause | The fix | The test |
| --- | --- | --- | --- |
| Founders that were rebooted before they had first met never served, and `status` said to delete nothing. | Five empty logs were taken for five lost ones. | If no disk is lost and the cluster has no collection, the cold start goes on. With a lost disk, `status` now says to run `init` again. | `NodeRecoveryTest.foundersThatAreRebootedBeforeTheyFirstMeetStillFormTheCluster` |
| A member with `--join` in its service file could not start once its token file was deleted. | The file was read before the node knew that it was a member. | Only an empty node reads it. | `CommandsTest.nodesRunInTheForegroundAndWaitForInit` |
| A node whose join failed exited with 0, and logged a signal. | The shutdown hook always ended with 0. | It exits with 1. | The same |
| `host down` left nodes running after a drained node's folder was deleted. | It stopped at the first gap in the numbers. | It lists the folders. | `HostNodesTest` |

**What it cost.** A failed join is reported 5 s later, since peers may yet invite a member that has lost its disk. And five disks that are all restored to the moment
between `init` and the first election now start empty if no other node shows a collection, as copies from a moment later always did.

**A second reading.** The first fix judged by the member's own catalog, which is restored with its disk. So in the simulator a restored ledger shard started empty inside
a running cluster, and a restored directory began a second history. Both used to refuse. Such a start now searches for a later catalog and waits 2.5 s, and refuses again if
it finds a collection (`aGroupThatIsRestoredToBeforeItsFirstElection…` failed in both cases without that). The other three fixes were only read, and nothing was found.

## An option given twice

`cluster up -- --loops=2` failed, because the launcher looked only for the form with a space before it added a `--loops` of its own. It now knows both.
`CommandsTest.aLocalClusterOutlivesItsCommand…` uses that form.
