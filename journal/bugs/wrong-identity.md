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

## A third reading

By someone who did not write that rule, in the simulator and on real processes.

| Attack | Before | Now |
| --- | --- | --- |
| Stable names over changing IP addresses, on real processes | It came back as itself | The same |
| An order names a dead node. After a second power cut, another node is empty | It stayed `EMPTY`, and the order had to be repeated, against the manual | The closed runs in the directory's log count as named. Real processes served after 9 s |
| The directory is in mid-move, and the voter that it is leaving is off | It was named without that voter, which may be the only sound holder of the change | Every node that may still vote is awaited (`FormerVoters`) |
| The address's former owner is itself in the directory | **A confirmed write was denied** | The same. See below |

`anOrderFromBeforeAPowerCut…` and `namingAlsoWaitsForAVoter…` in `NewAddressesTest` failed before. The second costs a wait for one more node, which the cold start would have asked for next.

## What seemed to be left

The rule excuses a member that is empty, but it finds that out at the member's last known address. On five real processes, node 4 took node 3's former address while nodes 0 and 1 were down. After a power cut node 2 had an old disk,
node 4 had none, and node 3 stayed off. `status` asked for node 4. After `proceed-without 4` the empty node became node 3, and a read gave the value from before a confirmed write. Node 0 no longer answered once the true node 3 had started.

The four that run hold and hear exactly what they would if node 3 had lost its disk and node 4 were dead. There the manual promises that one order is enough. So no rule can allow one start and stop the other.

| Option | Why not |
| --- | --- |
| Compare `--machine` | By default it is the host of the address, and a replaced machine may rightly have another name |
| Make the order name the empty node too | It breaks the usual recovery from a dead node and a lost disk. And an operator who is asked for node 3 names it, which loses the same write |

So for a while `status` said whom each empty node would become, and it was listed as having no fix.

## A fourth reading: an address keeps its owner

The proof is right, but it is about the cold start alone. It takes for granted that the address was allowed to change hands.
The entry was also too narrow. By the same argument, with six nodes it needs no order: an empty node at a directory member's former address, two old disks and two members that were down. That scene was reasoned, and not run.
The warning was printed only beside the advice to give an order, so it would not have shown.

| Option | Result |
| --- | --- |
| Refuse the order until the operator confirms who the empty node is | Misses the case with no order. To cover that, every cold start with an empty disk in the directory would have to ask |
| Let an address change hands once every node has saved that it is free | Two nodes that swap wait for each other, and may take the directory's majority with them |
| Refuse it only while some node is silent | A node that has just died is not yet silent |
| **A peer address belongs to its node until that is retired** | Chosen. It adds nothing to cold starts, leases or witnesses |

Every catalog, however old, now gives an address the same living owner (`Catalog.ownerOfPeer`). The directory refuses `join`, `replace` and a move to such an address, and a node that is started there stops once the directory has answered it.
A peer no longer names an empty node at an address that it only remembers a call from, since the node that stopped there has made one.
A retired node's address may still be taken. To stale peers that is a retired node that was emptied, which [leases and witnesses](former-cluster.md) already allow for.

**Tests.** In `NewAddressesTest`, the expected failure now passes, and the two tests of the refusals failed before.

**Cost.** Two nodes can no longer swap their peer addresses: one takes another port. Stable names over changing IP addresses are as before. An address that changed hands under an earlier build was [left at first](address-changed-hands-before-an-upgrade.md).
