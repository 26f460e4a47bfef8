# `backup --follow` hung after a change of authority

**How it showed.** A tester of the tools changed the authority as the manual says. The follower took up its new token, and then failed every handshake with "io exception". It never exited, so no supervisor restarted it.

**Cause.** `Credentials` read the CA once, though it read the token for each connection. So did the Python client.

**Fix.** Both read it for each connection, and keep the last one if it cannot be read. The follower also says when a certificate is why it is still trying.

**What was left.** [The Node.js client](node-reads-its-ca-once.md).

**Cost.** One small file is read for each connection.

**Tests.** `RenewalTest` and `test_new_authority.py`.
