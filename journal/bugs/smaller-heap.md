# A node with a smaller heap than the others could run out of it

**How it showed.** By reading, and in two tests that were expected to fail. A node was given more groups than its heap holds if it was restarted with a smaller heap, if it replaced a larger node,
or if it was the smallest and had been down since the directory's election. A large node that was down counted as the smallest, so creations were refused for no reason.

**The cause.** The directory knew heaps only from reports in its own term, `replace` did not ask, and a node started whatever was placed on it.

**The fix.**

- The catalog records each node's heap whenever it changes. A new leader goes by that until the node has reported. A founder that is down is preferred to one that is full.
- An empty node's status says how many groups it holds. `replace` passes that on, and the directory refuses a node that is too small.
- `HeapCheck` stops a node before it starts more members than it holds, and names the heap that it needs. It looks at the saved catalog, and at each newer one, which covers an empty disk.
- A sibling: the log's tail and its index are sized by the heap that wrote them, and a replay holds both. If the heap has shrunk, the replay stops in words at a quarter of it.

**The tests.** `HeapCapacityTest` (the replacement, and the two nodes that are down), `FullHeapsTest` (the two starts) and `LogReplayTest`. Each failed with its part of the fix taken out.
The old test of a restart asked the directory to take groups away, which five nodes cannot do. `FullHeapsTest` replaces it.

**The cost.** A new kind of event in the catalog, a field in the request to replace (wire 6), and `NodeInfo.most_groups`. A node with 256 MiB refuses to start with over 2,720 groups,
where about 6,000 would fit if nothing else ran. A founder that died before its first report is still taken to be as small as the smallest, and refuses its own start if it is smaller.
