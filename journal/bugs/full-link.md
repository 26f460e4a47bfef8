# A full connection to a peer was not watched

**How it showed.** By reading, and then in a test. A peer answered while its connection was full, and then fell silent. The connection was replaced after two minutes, and not after four seconds.
Meanwhile every message to that peer was dropped, and the link counted as answering.

**The cause.** A ping is due only after frames that no sign of life has followed, and a full connection takes no frames.

**The fix.** A ping is also due while the connection is full. A peer that is working through a backlog answers without waiting for the ping, as it always did.

**The test.** `NettyNetworkTest.aPeerThatFallsSilentWhileItsConnectionIsFullIsGivenUp`, which times out without the fix.

**The cost.** Eight bytes a second on a full connection.
