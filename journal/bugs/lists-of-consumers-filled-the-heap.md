# Lists of consumers filled the heap

**How it showed.** A tester with a token that could only read asked 100 times a second for a list of 4,000 consumers. A node with a heap of 256 MiB exited after 1,500 calls. With 1,000 consumers behind large values, one list gave 990 of them the problem "used its share of memory", and the metrics called them stuck.

**Cause.** A list was charged for its request of a few bytes. It kept up to 1,000 places for each collection, and began a read of changes for every one at once. The leaders refused most of that flood, and each refusal was shown as its consumer's problem.

**Fix.** `ConsumerList` charges for each page of places, and asks through `SideBySide`: 64 collections at a time, and four consumers in each. One pool of 64 steps would have been simpler, but the consumers of one dead collection would have filled it.
After a collection's first silence, its other consumers get that problem without asking.

A refusal for lack of room, or a silence after the list has used seven eighths of its time, says nothing of a consumer. The list is then refused whole. To list such a consumer without figures was rejected, since a program would read a lag of 0.
The node's own list, for the metrics, does leave out only those figures, or one tenant could blank the metrics of all.

**Cost.** A list of many consumers of one collection takes longer. It is refused with 503 if about 200 consumed collections are silent.

**Tests.** The three tests of lists in `SmallRequestsTest`.
