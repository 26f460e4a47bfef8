# No broken link came back while the name server was down

**How it showed.** A tester made every lookup fail, and paused three of five nodes for 12 s. No address had changed, but two nodes stayed `WAITING`, and nothing
committed through one of them for 30 s. With names back it took 1.3 s. A link that had closed after two idle minutes would have fared the same, and so would a Java client.

**Cause.** Each attempt to connect needed a fresh answer. A node's cache lasts a second, so that a pod's new address is found at once.

## Nodes

`networkaddress.cache.stale.ttl` does the job, for every lookup of the process. In the JDK's source, an entry that is over a second old is looked up again before it is used,
and is kept only if that fails. So a new address is found as soon as before. The stale time counts from the last good lookup, not from the start of the outage. An hour or a day
would therefore fail just the links that had been healthy for longest, and it is ten years.

The JDK cannot tell a name that is gone from a server that is down, so a node now dials a deleted pod's old address. That is as safe as a number in `--peer`: a member checks the cluster and
the node that a hello wants, and an empty process takes an invitation only under its own `--peer`.

Not taken: remembering the address in `PeerLink`. It could dial while a silent resolver is still timing out, and save those 10 s, but it is a second cache and a race of two attempts.

## The Java client

A library must not set its application's security properties, and Java 17 lacks this one. gRPC keeps a channel's addresses when a lookup fails, but each session has a channel of its own.

The first plan was to wrap gRPC's resolver. That is wrong: an address that the application gave is trusted to be whichever cluster answers there, so on a network without TLS a stale one could have
sent writes to a stranger that had taken it over. `Link` instead remembers the address together with the cluster's founding, tries it once after each failed lookup, and names that cluster in the
session's header. A refusal there counts as a broken link, and not as bad credentials. With discovery off the client never learns a founding, and does not fall back.

**Tests.** `NameCacheTest` and `NameServerOutageTest`. The Python and Node.js clients were not tried.
