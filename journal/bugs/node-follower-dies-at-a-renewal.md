# A Node.js follower ended when its token was renewed

**Found by** a tester of the clients and connectors.

**How it showed.** With one address, a page that waited across the old token's end threw `UNAUTHENTICATED`, though the token function had a new one.

**The cause.** The client took the end of a session's token for the node's refusal of its credentials.

**The fix.** As in Java and Python, that answer leads to another try, on a new session. Only a session that is refused as it opens fails the call.

**Cost.** A token that has really run out is refused one try later.

**Test.** `scripted.test.ts`. It failed before.
