# An erasure ended while a node that had restarted still had the value

**Who found it.** A tester, on real processes.

**How it showed.** A node was restarted between its check and its purge, and `erase` returned with the value in that node's store. In a second scene a node lost its disk after its purge, and the value was in its new log. An old disk did the same.

**The cause.** The last pass asked only whether each node had swept, and whether the groups had moved. Nothing tied a purge to the sweep before it, or to the disk that the node had at the end. A restart takes an unflushed sweep back, and an empty member is sent the leader's old entries.

**The fix.** A node's answer has an epoch, which changes with its process and whenever it opens or closes a member of those groups. With the placement, that is its witness. A purge is named after the witness under which the sweep was seen, and is remembered only in memory. The erasure ends when two passes in a row find the same witnesses. A member that is open counts even if the catalog no longer names its node, as after a move that was taken back.

**Rejected.** Comparing only the nodes' runs, and beginning every purge again, would rewrite all stores for one restart. Flushing after the sweep mends only the first scene.

**The cost.** One more question to each node in two passes, and one more rewrite on a node that restarts. The report has two more last fields. A node of an earlier build sends no epoch, so its restarts are noticed only if it comes back upgraded. A cursor has an earlier build's gateway begin a pass of its own.

**The tests.** `ErasureProofTest.aNodeThatStartsAgainAfterItsPurgeIsPurgedAgainAndNoOtherIs` fails without it, for the node's own disk, an empty one and an old one. No test takes a move back.
