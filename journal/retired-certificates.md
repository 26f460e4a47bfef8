# Ending a retired node's certificate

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

**What does work** is [a change of authority](../docs/operating/security.md#if-a-key-leaks), since every node and client then holds the decision in its own `ca.crt`. A real fix has that shape: a list of revoked certificates that the authority signs, kept beside `ca.crt` on nodes and clients.

## The list

**What such a key could do,** by reading `NodeTrust` and `Handshakes`. TLS asks only for the authority and `OU=Landfall node`. The node's number in a hello is not tied to the certificate, so the holder can speak as any member, and read or change everything. It gives no token, and so nothing on the API's port. To a client it passes as its own hosts, `localhost` and `127.0.0.1`.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What form? | An X.509 list. Existing authorities lack the key usage that may sign one, and a list that has run out stops every new connection | A text file in the node's folder. Whoever can write there can replace `ca.crt`, so a signature would add nothing |
| What is named? | Serial numbers or keys. The authority never recorded those of earlier renewals, which stay good for two years | A first name and a time. A new certificate for that host is dated at least a second later |
| Inside `ca.crt`, so that nobody forgets it? | Three TLS libraries read that file, and would have to pass over it | A file of its own, which `certs` puts in every folder |
| Open connections | Leaving them, as a renewal does. A peer's connection can last for months | They are closed, and the TLS contexts are made anew, so that no session is resumed |
| A file that shrinks | Following it. `cp` empties a file before it fills it | A running node only adds |

An empty node has the list from its folder, so the fifth row above is closed. The fourth is why this is a command, and no part of `drain`.

**Left.** Nothing shows in one place which nodes have the list; each logs it.

**Tests.** `AuthorityTest`, `PeerTlsTest` and `RenewalTest`.

**A tester's check,** on five real nodes, four of which shared a wildcard certificate. The fifth was cut off when it was revoked, and came back with a new certificate. Writes went on at each step of the manual's change of the shared one.
The new folder already has the list, which the manual did not say. Each of the tests failed with the check of a handshake, or the closing of connections, taken out, but `RenewalTest` was not run so.

## The list in the clients

At first only nodes read the list. So whoever had a retired key, and could answer at an address that a client dials, was sent that client's token. Clients now read the `revoked.txt` beside their CA file.

| Client | How | Rejected |
| --- | --- | --- |
| Java, and so every command | A trust manager that adds one check to the JDK's | |
| Node.js | `checkServerIdentity` | |
| Python | It makes a handshake with the `ssl` module, checks that certificate, and gives it to gRPC as the only one to trust | grpcio 1.71 has no hook and takes no list. A check without the pin would let the holder pass the first handshake on to a real node, and take the second |

The Python client pays that second handshake only once the list has a line. A revoked node counts as unreachable, so one that is still among a client's addresses fails no call.
`SecuredConformanceTest` has the same scene for all three and for `status`. Open connections are not closed, and plain HTTP callers have no way to read the list.
