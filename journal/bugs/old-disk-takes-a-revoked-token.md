# A node with an old or empty disk took a revoked token

**How it showed.** A reading of the manual against P59, which says that a revoked token gets 401 at every node, also after a restart. A node keeps revocations in its copy of the catalog.
Restored from a backup, or emptied and named again, it had none until the directory answered, and meanwhile passed the token's calls on to groups that were serving.

**First fix.** In a new run, a secured node passed on no call or order until the directory or two peers had shown it their catalogs. With two bad disks at most, one of two peers is sound.
It left the status, the metrics, the overview and `proceed-without` open, since a cold start seemed to need them.

**What a second reader found,** on five real processes with TLS:

| Scene | After the first fix | Now |
| --- | --- | --- |
| An old disk, alone or with one peer: metrics and overview | 200. The overview asks live peers, and names IDs and hot keys | 503 |
| The same: a status with groups | every collection's name and the counters | no groups, no counters |
| The same: `proceed-without` | taken, logged, and it outlasts power cuts | 503 |
| A sound node that was down for the revocation, and restarts without the directory | passed calls on, since its run continued | 503 |

By reading: a retired node counted as one of the two peers, though nobody makes sure that it hears of revocations. It no longer counts.

**Fix.** Catching up belongs to the process, not to the run, so nothing on the disk can vouch for a token. Until then only the bare status and `Form` are open, and the node says `WAITING` in place of `SERVING`.

**Why that locks no operator out.** The wrong guess was that `proceed-without` must work before a node can catch up. An order helps only a group with three running members, and each of those has two peers.
The one that is ahead of both is not vouched for at once, but they fetch from it within two seconds, and then agree. The command repeats the order for 8 s at nodes that answer 503, names those that never take it, and goes on with the rest.

**Not taken.** Holding the order until the node has caught up would have told a revoked token that it succeeded. Refusing the status too would hide which nodes to start.

**Left.** The bare status gives addresses, states and counts. A node that has just joined and has yet to fetch counts as an empty disk.

**Cost.** While the directory has no majority, a restarted secured node refuses calls for about two seconds. One that reaches fewer than two peers cannot be scraped.

**Tests.** `EveryRouteTest.aNodeThatMayHaveForgottenARevocationGivesOnlyABareStatus`, and two scenes in `RevocationTest`.

## An empty node took `Form` from a revoked token

An empty node has no catalog, so a revoked `admin` token could make it the founder of another cluster, and keep it from its own. The usual window is a second or two, but a cold start can leave it open for hours.
It now refuses `Form` for any other cluster while one has called it within 10 s (`Handshakes.claimedBy`). That also stops a mistaken `init`.

That left the time before the first call. One node alone cannot close it: with the same options, keys and empty folder, a new node must take the request that an emptied one must refuse. Something else has to differ.

| What could differ | Why not |
| --- | --- |
| The token is newer than the process | Every documented setup makes its tokens first |
| The node has listened for 10 s | Delays every `init`, and does nothing while the cluster is down or cut off |
| An option says that the node is new | A StatefulSet or a unit file gives an emptied node the same options |
| **Its fellow founders** | Chosen. A real `init` has five empty nodes, and a thief has one or two |

A secured node now asks four other founders, over mutual TLS, whether they would found that cluster (`FounderCheck`). Each says yes only under its own `--peer`, or `localhost` in four spellings would pass.
It costs `init` four handshakes at each node. A closed peer port now fails a secured `init` before anything is formed.

Five empty nodes that no cluster calls still take a revoked token. No fix exists for that: they have never heard of the cluster that revoked it, and hold nothing.
`SecureClusterTest` tries founders that do not exist, that belong to a cluster, and that are aliases.

**What a second reader found.** Members must say yes to their own cluster, since founders are formed one after another. They compared only its peer name, which a status shows, and which a request with other shards or addresses can have too. They now compare the whole description (`IdentityTest`).
