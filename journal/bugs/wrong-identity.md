# An emptied node took another node's identity

**How it showed.** Nodes had stable names and changing IP addresses. One restarted empty on the IP address that another had just had, and a peer that had not yet
resolved the names again told it that it was that other node. One of the two was then fenced, so one bad disk cost two replicas.

**The cause.** An empty node believed the first caller.

**The fix.** A connection's first frame names the address that was dialled, and an empty node takes an identity only if that is its own `--peer`. A first
attempt compared the founders' addresses, which did nothing for nodes that had joined later.

**The test.** `IdentityTest.anEmptyNodeThatJoinedLaterDoesNotBecomeAnotherNode`, and its sibling for founders.

**What it cost.** One more field in that frame. An emptied node must be given its `--peer` as it was written before, and logs both spellings if they differ.

**A second reading.** A peer that was down while an address passed from one node to another still calls it by the old ID, and an empty node there believes it.
That peer cannot know that its catalog is old, so it now names an empty node only if, within the last ten seconds, the directory has answered it or two peers have shown it their
catalogs (`SecondOpinions`). Two peers must do, since the directory may be waiting for the empty node, and a group that can start at all has three members with data. It also does so if three nodes
have been empty for 4 s, or `status` could not say that their groups refuse. A first attempt did not wait for those seconds, and took nodes that were only starting for empty ones. `NewAddressesTest.nodesThatMissedTwoMovesGiveAnEmptyNodeNoWrongId` fails without that.

It costs an emptied node about 2 s more in a cold start, or 4 s if three are empty, and such a node stays `EMPTY` while only three nodes run, itself included.

**A wait that this brought.** Seeds 50010006, 50014399 and 50014636 at `f1c17b0` had two sound nodes, two empty ones and a dead one. The empty ones were never named, so `status` asked for nobody,
and `proceed-without` could not have helped. A node now also names them if four nodes run, counting those that have been empty for 4 s, or once it has had a `proceed-without`. Two tests in `NewAddressesTest` failed before.

**Three nodes that all missed the change** still agreed with each other, and that could lose a confirmed write (`aWrongIdLosesNoConfirmedWrite`). Without the directory, a node now needs the catalog of each of the directory's
members that is not empty or named. Three of them hold each change, and at most two are bad. `status` names those that it lacks, in place of the empty node.
