# A large request or page never crossed a slow link

**How it showed.** At 4 Mbit/s a transaction of 900 kB was still pending after 30 s, and a stream was stuck for good at a page of 1.8 MB. In Node.js a round trip of 300 ms was enough.

**Cause.** The Java client counted only whole messages as signs of life, so it closed a working connection after 1.2 s and began again. No try had more than 6 s in either client, and Node.js kept HTTP/2's window of 64 KiB.

**Fix.** Each try that meets silence doubles the next one's wait. A silent link takes no new calls, but stays open for a call that has earned a longer wait. Node.js has a window of 16 MiB.

**Tests.** `LandfallTest.anAnswerThatKeepsItsLinkBusyForLongStillArrives`, and "the largest answer arrives from a distant node" in `connections.test.ts`.

**Cost.** The shorter tries are wasted, so such a call needs a deadline of about three times its transfer. A call that meets a second frozen node waits there for twice as long as at the first.

**A second reading.** The cost is an open bug at the low end: an answer that needs 4 s arrived after about 12 s in Java and 11 s in Node.js, so a full page stops a stream below about 2.5 Mbit/s. It is among the README's known issues, and
`SlowLinkTest` and its twin in `connections.test.ts` show it. No fix was tried. One to try in Java: spare a call that has met silence while gRPC's stream tracer still counts bytes coming in.
