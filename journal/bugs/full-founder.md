# One full node stopped the creation of collections

**How it showed.** By reading. A node with a small heap that was alone in its zone, or on its machine, filled up. Every creation was then refused, with the advice to "join more nodes", which mostly did not help.

**The cause.** Founders were the best spread five, and a full node was avoided only among equally good ones.

**The fix.** If every cell's best five need a full node, the best five with room are taken. That may share a machine, or crowd one of two zones, until a node has room again.

**What is still refused, on purpose.** With three zones no zone may have over two members of a group. If the third has no node with room, every placement breaks that promise, and silently, where a refusal loses nothing.
So that refusal stays. It now names the zone, and the three things that end it: a larger heap, another node in that zone, or `drain --force`.

**Test.** `FullFounderTest`. The second zone and the fifth machine failed before, and the refusal had other words.

**Cost.** None.
