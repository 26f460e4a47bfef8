# A large request or page never crossed a slow link

**How it showed.** At 4 Mbit/s a transaction of 900 kB was still pending after 30 s, and a stream was stuck for good at a page of 1.8 MB. In Node.js a round trip of 300 ms was enough.

**Cause.** The Java client counted only whole messages as signs of life, so it closed a working connection after 1.2 s and began again. No try had more than 6 s in either client, and Node.js kept HTTP/2's window of 64 KiB.

**Fix.** Each try that meets silence doubles the next one's wait. A silent link takes no new calls, but stays open for a call that has earned a longer wait. Node.js has a window of 16 MiB.

**Tests.** `LandfallTest.anAnswerThatKeepsItsLinkBusyForLongStillArrives`, and "the largest answer arrives from a distant node" in `connections.test.ts`.

**Cost.** The shorter tries are wasted, so such a call needs a deadline of about three times its transfer. A call that meets a second frozen node waits there for twice as long as at the first.

**A second reading.** The cost was a bug at the low end: an answer that needs 4 s arrived after about 12 s in Java and 11 s in Node.js, so a full page stopped a stream below about 2.5 Mbit/s.

## The second fix: progress

**Fix.** A try's time starts again whenever more crosses of a slow message, up to the call's deadline. A page of a stream is waited for past that. Java sees each frame through gRPC's stream tracer.
Node.js reads its socket's count of bytes, which it gets through the channel's credentials, because its gRPC shows only whole messages.
A sender sees nothing, since the buffers on the way take a whole request at once. So a node sends an empty `Answers` every 200 ms while a message is arriving, to clients that ask for it by a header.

Only one node's link may be slow. So a small transaction that is stuck behind a transfer still tries elsewhere after 2 s, Java avoids that link for 10 s, and Node.js moves on after a slow answer.

**Tests.** `SlowLinkTest`, `ClientTest.aTransactionThatIsSlowToCross…`, and their twins in `connections.test.ts` and `cluster.test.ts`.

**Cost.** A header and an empty message in the session's protocol. Other clients see neither. A read that shares a link with a slow transfer waits for it, where it used to move after 1.2 s.
A call whose answer cannot cross one node's link in time now fails once, and it is the next that goes elsewhere. The Node.js client uses a hook of `@grpc/grpc-js` that is not documented, and its version is pinned.

**The limits.** A node still disconnects a client that takes [a minute over one message](../../docs/concepts/overload.md), which for a full page is 0.4 Mbit/s.
Progress shows in frames of 16 KiB, so below about 0.1 Mbit/s a link looks silent, and only the doubled waits help.
