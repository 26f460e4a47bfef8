# An address that changed hands before an upgrade gave an empty node another's ID

**Who found it.** [The fix for new changes](wrong-identity.md) admitted it. A tester who followed up such leads showed it on real nodes, 2 of 2.

**How it showed.** Under `5ce98472`, node 4 took node 3's former address while nodes 0 and 1 were down. After the upgrade and a power cut, node 2 had an old disk and node 4 an empty one.
The empty node became node 3, `proceed-without 4` went through, and a committed ID was resolved as `LOST`.

**Cause.** The catalog kept only an address's last owner, and excused a node that was already there.

**Fix.** It keeps every owner. A node whose address another has had stops once the directory has answered it, unless that one is retired, and asks for a new `--peer`.
The cold start itself cannot be mended: the four that run see just what they would if node 3 were empty and node 4 dead.

Only the first two such nodes stop, and the next when one has moved. If all five stopped, they would all have to move at once, and none would know where to call.

**Cost.** Such a node needs another port after the upgrade. Until it has one, it must not be started empty at the old address, where nothing can tell it who it is.

**Tests.** `PeerAddressesTest`.
