# The Node.js client stayed on a dead connection, or on one bad node

**How it showed.** After a firewall had forgotten a connection, every call timed out. With one expired certificate among five nodes, 8 clients of 40 failed all their calls.

**Cause.** Nothing ever replaced a channel, and a refusal of the credentials was thrown before the client moved to the next node.

**Fix.** A channel that lets a try run out, and has been silent for 5 s, is replaced. A call fails on its credentials only once no node can take it and half of them have refused, as in Java. A node's `retryAfterMs` no longer outlasts the deadline.

**Tests.** `connections.test.ts`: the silent connection, one refusing node of three, and one of two.

**Cost.** Wrong credentials are reported after a try at every node, and not at the first.

**What failed.** The first fix gave up once half had refused, without asking the rest. With two addresses, one bad node still failed every call.

**A second reading.** With two addresses, one bad node could still fail a call in each client. Node.js counted a node that *answered* "no majority" as one that cannot take the call, so an election became an error of credentials.
Java gave up while the sound node was still connecting. Both now go on ("nor does one of two while the other waits for an election", and `aNodeThatRefusesTheCredentialsFailsNoCallWhileAnotherIsConnecting`, which failed before).
So beside a silent node, Java reports wrong credentials after 5 s, and not at once.
