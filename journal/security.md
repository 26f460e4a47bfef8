# Security and shipping

**The problem.** Nodes neither encrypted nor authenticated, and listened wherever they were told. Even a local cluster was
open to any web page, since the API takes a `text/plain` POST. The directory is on no booking's path, and must stay off it.

## Tokens

| Option | For | Against |
| --- | --- | --- |
| Random tokens, hashed in the directory | simple; easy to list | `init` needs one before there is a directory, and so does `proceed-without` when it has no majority. A new token works only once it has spread |
| Client certificates | no new format | awkward in browsers and curl; one mistake from passing as a node |
| Signed with a secret that nodes share | cheap to check | every node can make tokens |
| **Signed with a key that no node has** | works on an empty or cut-off node | needs a list of revocations |

We took the last: a JWT with ES256, by Nimbus. These were argued, not measured. A node checks a signature once and
remembers the token. A session checks expiry and revocation once for each message, which carries many calls, and then
compares prefixes for each call. Without security a session pays two empty calls for each message.

A revocation is an event in the directory, so it reaches every node's saved catalog as a new collection does. A node that
cannot hear the directory goes on with the list that it has. Refusing everyone there would have put the directory on the
booking's path. `token revoke` asks every node, so that the operator knows who has heard. Later, [a node came to honour that by itself](bugs/cut-off-node-serves-a-revoked-token.md).

## Who may do what

All rules are in `Permissions`, and whatever they do not name needs `admin` everywhere. `Guard` does the same for routes.
`EveryRouteTest` takes its routes from the running server, so it also walks those that are added later.

Four things were not obvious:

- **"Could have submitted" says nothing about an unknown ID,** which has no collections. Any writer could have. So a
  token can be limited to a prefix of IDs.
- **Reusing an ID returns the first outcome,** which would have shown it to anyone who can write anything.
- **Acknowledging and repairing do not name the partial's collections.** The node looks the partial up first. Sending the
  grants to the coordinator would have saved that round, but put security into the core for a rare call.
- **A read with a turn keeps writers waiting,** and a check reserves its key. Both need `write`.

A hidden outcome is 403. A 404 means "unknown, so you may resolve it", which would be a wrong answer.

## TLS

Netty's BoringSSL, which Armeria and gRPC already bring; a test checks that it loads. Clients have no certificates, so
nothing of theirs fits the peer port. A peer's certificate must also carry `OU=Landfall node`, because an organisation's
own authority signs for others too. That check is in the trust manager, so it fails the handshake before any byte is read.

Netty's message for a client that does not speak TLS can quote what the client sent, which could be a token. We log our own.

A connection that presents no good token is closed after 10 s. At first any accepted request ended that wait, so a
health check bought a stranger a lasting connection, and gRPC health would have read a message of 16 MiB from it.

The test for that showed a wrong guess. We thought that a decorator runs on the headers. For a unary gRPC call Armeria
first reads the whole body, so a stranger could have parked 20 MiB on every stream. Those calls are now declared as streaming.

The API port understands plain HTTP only to say that it needs TLS. A bare reset looks like a dead node.

`SECURE=1 tools/measure.sh` runs the benchmark with all of this on. The cost belongs in [the performance page](../docs/performance.md).

**A change of authority,** by the steps in the docs, was run once by hand at 400 bookings a second: fifteen restarts, and
then a sixth node joined. All 67,998 bookings committed, the slowest in 1.07 s, and the old token was then refused.

## Web pages

`Origin` stops a page's POST, `Sec-Fetch-Site` its images and scripts, and `Host` a rebound name. The last applies only to
HTTP/1 without TLS, since browsers speak no other cleartext protocol. So gRPC through a proxy needs no setting.

We first took the token as a Basic password too, so that a browser would ask for it. A browser then attaches it to
requests from any page. The console asks for the token itself, so that was dropped.

## Shipping

The tarball has its own module, so that the usual build does not compress the libraries each time. `./landfall` runs the
tarball's script, so the JVM's flags are in one place.

The unit avoids `DynamicUser`. That removes the user's files in `/dev/shm` at each stop, and with them the note that lets a
restarted node count at once. The unit passes `systemd-analyze verify`, but has not been run under systemd.

A log with an unknown format was refused, but with the advice to check the disk and permissions. `FormatsTest` found it.

**All five disks full at once,** on one tmpfs of 1,500 MiB, at 800 bookings a second: all five nodes stopped within two
seconds and said why. Started while still full, they stopped again. After the space was freed, they served with no repair.
Of 47,981 bookings 44,046 committed and 3,935 ran out of time in the 13 s outage. None was partial, and every answer
agreed with the stored data.

## Not done

No [revocation of one node's certificate](retired-certificates.md), no reloading of keys without a restart, no quotas.
