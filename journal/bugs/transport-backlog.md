# One connection with no token could fill a node's heap

**How it showed.** A stranger sent pings, `OPTIONS *`, requests with a bad path, or a body in frames of one byte, and read nothing.
Nodes with 512 MiB exited within a minute, and one with 8 GiB after 741 MB of pings. An HTTP/2 connection that gave an answer no window was never closed.

**The cause.** Armeria and Netty answer that input before any of our code runs, and keep the answers and the pieces without bound. And `close()` on HTTP/2 waits for every stream, however long that takes.

**The fix.** `Connections.disconnect` cuts the socket 2 s after an orderly close. `TransportBacklog` counts each write until the socket has taken it, each piece of a body until it is released, and each refused
stream. It charges that to the address, beyond the 16 KiB that a connection is charged anyway, and cuts the connection only when the address's reserve is gone too. The body of a refused request is dropped as it comes.
`Http1Input` passes on one `OPTIONS *`, and nothing after a close. [Overload](../../docs/reference/safety-limits.md#when-an-open-connection-is-closed) lists every reason for a close.

Two siblings let any token leave 3 MiB behind on each stream, uncharged and with no time limit. A session or a followed stream gave back a message's charge when Armeria called the stream ready, which is before the message has a window.
`WatchedResponse` now tells when the socket has taken it. And a session that ended gave back the charge for its last message, which now lasts until the stream closes.

**An attempt that failed.** The first fix estimated the backlog from the input: whatever came while the socket was full and was not yet a body counted 32 times. Half a DATA frame is such input, so of 250 honest
clients that uploaded over links of 50 kB/s, up to 15 were cut in 30 s. None is now.

**The tests.** `TransportBacklogTest`, and `HostileClientsTest.aStrangerWhoGivesAnAnswerNoWindowIsClosedAllTheSame`.

**The cost.** A listener for each write of HTTP/2, and a copy of each piece of an HTTP/1 body. A session builds its next message only once the socket has taken the last. None of that was measured. The sizes of Netty's objects are estimates, and the handlers depend on the layout of Armeria's pipeline, which those tests pin.

**A second reading.** Floods of pings over TLS (157 MB) and of settings (104 MB) killed no node. Bodies of 600,000 one-byte HTTP/1 chunks at eight routes left under 1 MB on the heap.
About 12,000 raw sessions had small and large windows, and were finished, reset or dropped at random. Each of the 862 that were finished got every answer once, and every charge came back.
By reading, the minute in which an answer must be read now covers a session's only message too, so a link under about 50 kB/s can be closed for a message of 3 MiB. The manual says so.
