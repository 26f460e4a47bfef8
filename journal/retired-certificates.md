# Why a retired node's certificate stays good

**The problem.** Whoever has a retired node's key can call the peer port as any node. The proposal was to record each node's key in the catalog, and to refuse a retired node's. It was worked through against the code, and not built.

| Case | What refusing the key would do |
| --- | --- |
| A machine is drained and joins again, or a dead node is replaced on its host, with the same folder of keys | It locks the new node out. At its first handshake nothing tells it from a thief |
| Nodes share a wildcard certificate | The key must stay good while any node has it, so nothing is refused |
| The certificate was renewed | Earlier keys are good until they expire. The catalog has none from before this record, or from while its node was down |
| A retired node still runs | It must fetch the catalog to learn that it is retired, and [to confirm revocations](bugs/retired-node-takes-revoked-tokens.md). Shut out, it would believe that it is a member |
| A node is empty, or has an old disk | It has no list, and must accept a peer to get one. A thief that it accepts [can invite it](bugs/old-disk-takes-a-revoked-token.md), and send it any catalog |
| A client connects | It has no catalog, so the key still passes for that host's name, and for `localhost` |

Nodes also trust one another fully. So a key's holder who got in once could record any key as a live node's.

The first row makes an automatic refusal unsafe for availability, and the last two leave it open to the thief that it is for. An explicit revocation of one key would escape the first four rows, but not those two, and an operator would believe that the key was dead.

**What does work** is [a change of authority](../docs/operating/security.md#if-a-key-leaks), since every node and client then holds the decision in its own `ca.crt`. A real fix has that shape: a list of revoked certificates that the authority signs, kept beside `ca.crt` on nodes and clients. That is the design to build next.
