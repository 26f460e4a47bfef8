# The Node.js client spent its whole deadline on four silent connections

**How it showed.** A tester's proxy forgot the client's open connections, as a firewall does. New ones worked, but the next call failed after 30 s. So did one that met four silent nodes of nine.

**Cause.** The [fix for slow links](bug-large-messages.md) doubled the wait after each silent try, at whichever node: 2 + 4 + 8 + 16 s.

**Fix.** Silence doubles only the next try at the same node. The Java client pings all its links side by side, and needs no change.

**Test.** "four silent nodes do not use up the deadline" in `connections.test.ts`.

**Cost.** If every link is too slow even to show progress, under about 0.1 Mbit/s, the wait doubles only once in each round of the nodes.
