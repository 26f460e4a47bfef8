# The Node.js client read its CA only once

**How it showed.** Whoever mended [the other clients](follow-hangs-after-a-new-authority.md) saw it by reading. After a change of authority, every handshake failed until the program was restarted.

**The cause.** It read `LANDFALL_CA` when it was made. And gRPC keeps one connector, with its certificates, for all the reconnections of a channel.

**The fix.** Each connection gets a new connector, from the last file that could be read. The option `ca` is a value and not a file, so it stays as it was given.

**Cost.** A small file is read, and a TLS context made, up to three times for a new channel and once for each reconnection.

**Test.** "each connection trusts the last CA file that could be read" in `security.test.ts`, against a real cluster. It failed before.
