# A node that was cut off served a revoked token

**How it showed.** A tester cut one node off from its peers, and revoked a token. The command reached that node's API and failed there. 45 s later the node still gave the token `local` scans.

**Cause.** A node learnt of a revocation only from the directory, even when an administrator told it directly. And its list never grew too old.

**A node that is reached.** Revocations only grow, so honouring one needs no agreement. The node puts the order in a row of its own (`UnrecordedRevocations`), offers it to the directory every 2 s, and adds it to the catalog that it shares with peers which have no directory.
The plain call still fails without the directory: a caller who asked one node must not think that all know. The command, which asks all, then asks again with `without_directory`.

The first design passed on every order. Then a revoked administrator could have gone to a node that had not heard, and revoked every other token for the whole cluster. So an order names its own token, and is passed on only if a fresh catalog has not revoked that.
The node that took it goes on honouring it. Dropping it was weighed, but a node must not take back what it has confirmed.

**A node that nobody reaches.**

| Option | Why not |
| --- | --- |
| Refuse every token without news from the directory | Bookings would need the directory's majority |
| Refuse without news from two peers | Three nodes that are cut off together vouch for each other for ever |
| Refuse `local` reads only to tokens below `admin` | A leaked `admin` token is the worst case |
| **Refuse `local` reads after 15 s without the directory** | Chosen. Every other read or write already needs a group's majority |

**Cost.** A secured cluster has no `local` reads while its directory has no majority. `export` still reads a stopped node's folder. A revocation takes one more question to the directory and one more flush.

**Left.** A whole cell that neither the directory nor the command reaches goes on serving its groups. Ending that is the first option above. A node that is cut off still gives its metrics and overview, which an operator needs just then.
A tester looked at both with a revoked token, half a minute into a cut. They had the collections' names, and no key or ID of a later transaction: such a node leads nothing, so it learns nothing new.

**Tests.** Four scenes in `RevocationTest`, one in `RevokeTest`, and `PermissionsTest.aNodeWithAnOldListOfRevocationsShowsNoLocalCopyAndStillTakesBookings`.

## A second look at the cell

To a cell that hears nothing from outside, two worlds look the same: in one the other nodes are dead and nothing was revoked, and in the other they have revoked a token. It must act alike in both. So any bound on the second is a bound on how long it serves in the first.

| Option | Why not |
| --- | --- |
| A lease from the directory, which `token revoke` waits out | Bookings need the directory once in each lease, however long that is |
| Serve while in touch with most nodes, and have the command reach most | It needs no directory, but a cell of five among ten is never most. Losing the other cell would stop it |
| Record each revocation in every group | The cell's own groups are the ones that cannot be reached |
| Refuse only `admin` tokens | They are what mends the cut, with `proceed-without` and `revoke` itself |

A token's own life is such a lease, and the operator chooses it. So nothing was built. P59 said "at every node", and now says where it holds.
