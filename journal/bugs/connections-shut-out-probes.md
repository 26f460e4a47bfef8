# Idle connections shut out the probes

**How it showed.** With 1,024 open files allowed, a tester's 512 idle connections silenced `/livez`, `/healthz` and `/metrics`, and `status` said `UNREACHABLE`. The node still committed, and logged nothing.
A supervisor would have killed it, and sent the crowd to the next node.

**Cause.** Three limits refused a connection before anybody knew what it was for: the count of sockets, an address's share of the memory, and, with many addresses, the whole budget.

| Option | Why, or why not |
| --- | --- |
| A second port for probes | Every deployment would have to change, so the default would stay broken |
| Close the longest idle connection | This was the first plan. It does nothing against a crowd of clients, since each keeps a session open. And it races with a request that is on its way, whose outcome is then unknown |
| A few spare places that serve only probes and operators | Chosen. It works against any crowd, and takes nothing from a client that is in |

`ConnectionPlaces` has the rule. Connections that never speak would fill the spare places, so a newcomer pushes out the oldest without a call, which needs no timer. Their memory comes from the reserve for admitted work, and stays bounded by it.
All connections together may now take half of the budget. Before, enough addresses could take all that clients share, and leave no room for a call.

**What is left.** Idle connections still keep new *clients* out, until they close after five minutes. In a storm of new connections, a probe can be pushed out before it has spoken, if 64 others arrive meanwhile. A client that is turned away now costs a TLS handshake, in the strangers' turns.

**Test.** `CrowdedNodeTest`, with and without TLS, from one address and from many.
