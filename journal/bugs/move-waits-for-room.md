# A move waited for ever, though the heaps had room

**How it showed.** A known issue, with a test. The only nodes that could take a dead node's group were full. Its four other members had room for any group of theirs, but the group kept a dead member for good.

**Cause.** The directory only ever moved the group that had to move.

**Fix.** If every node that could take such a group is full, `ReplicaBalancer` looks for another group on one of those that can go to a node of its cell with room.
Neither group may end up badly spread, unless a drain was forced, and then only the first. Both swaps are decided together, so nothing else takes the room, and each pair takes one member off a node that is leaving.

**Test.** `HeapCapacityTest.aGroupIsMovedToMakeRoomForAnother`, which was the expected failure. It also checks that nothing moves afterwards. It was not run on real nodes.

**Cost.** One more copy for each such group. The full node holds both groups until the second has left it, as after any move off a full node.

**Limit.** Chains of three or more moves are not looked for.
