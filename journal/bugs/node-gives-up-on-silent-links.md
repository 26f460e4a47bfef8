# The Node.js client spent its whole deadline on four silent connections

**How it showed.** A tester's proxy forgot the client's open connections, as a firewall does. New ones worked, but the next call failed after 30 s. So did one that met four silent nodes of nine.

**Cause.** The [fix for slow links](large-messages.md) doubled the wait after each silent try, at whichever node: 2 + 4 + 8 + 16 s.

**A first fix** doubled only the next try at the same node. A second tester broke it twice. With a round trip of 2.4 s, every call first went round all the nodes, and with 13 it never got through.
And twelve forgotten connections still used up the deadline.

**Fix.** A try that is overdue stays open while the next node is asked, and the first answer counts. So nothing needs to double. After two silences, a connection that has not been heard lately is replaced before it is used.
The Java client pings all its links side by side, and needs no change.

**Tests.** Three in `connections.test.ts`, from "four silent nodes do not use up the deadline".

**Cost.** A call may have a copy open at several nodes. If a link is too slow even to show progress, under about 0.1 Mbit/s, those copies compete for it.
