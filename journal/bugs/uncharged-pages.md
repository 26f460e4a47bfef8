# A gateway kept pages of partials that nobody was charged for

**How it showed.** With three large partials open, a token that could read nothing sent one message of 11 KB with 1,000 requests for the list of partials. The node ran out of heap.

**The cause.** A list walks the shards in turn, and kept its decoded page meanwhile. The call was charged a kilobyte.

**The fix.** `Exchange.tryToKeepMore` charges for what a call gathers, until it is answered. A list with no room ends its page there, and its token goes on from there. Four siblings were found by reading:

- A page of the feed is charged for its news, and for its request to each shard. With no room it leaves a shard's news for the next page, or is refused if it has none yet.
- Once such a page was answered, its requests to the other shards stayed open, for up to five minutes. They are now cancelled.
- A call that waited for the directory asked in the node's name, and so stayed after its caller and its charge had gone. It now ends with its caller, and is charged for a long answer that it keeps meanwhile.
- Each shard loaded up to 2 MiB of long rows in a round, uncharged, and a node may lead 256 shards. They now take turns for one place in each 64 MiB of heap. A place is given back when the round's answers have left, or the term ends.

**The tests.** `GatewayMemoryTest`, and `CoordinatorTest.largePartialsAreLoadedByOnlyAFewShardsOfANodeAtATime`. No test covers the charge for a long answer that waits for the directory.

**The cost.** Shorter pages under memory pressure. A lookup of a long row can wait for other shards' rounds, or for a shard that has lost its majority to step down.

**A second reading.** By reading: every path that charges a call also answers it, a refusal by the directory ends as a timeout and never as a stale catalog, and every end of a term gives back its place.
A shard without a majority keeps its place until it steps down. The list that killed a node was sent again, and every node lived.
