# Nodes that moved to new addresses lost each other

**How it showed.** Each node in turn was restarted with its own folder at a new address. The second stayed `UNCONFIRMED`, and after the fourth, groups stopped.

**The cause.** The catalog's addresses never changed, and a node learned a new one only from a caller. Two that had both moved never called each other.

**The fix.** A request for the catalog names the asker's addresses, and the directory logs a change before it answers (`Roster.locate`).

**The test.** `NewAddressesTest`.

**What it cost.** Two more fields in that request. A node that has moved is looked for at its new address only, so that is where an emptied one must start.

**What is left.** A node must still find one peer that it knows, so all cannot move at once. Its zone and machine stay as they were when it joined.

**A second reading.** Two nodes that swap their addresses are followed, also through a power cut with one of them emptied (`twoNodesCanSwapTheirAddresses`).
But see [the wrong identity](wrong-identity.md) for a peer that missed the moves.
