# One broken link kept the feed off, and delayed lapses

A tester of the core cut the link between the directory's leader and one other node. Bookings went on, but no first backup could begin. With another link cut, reservations of 2 s took up to 20 s to lapse.

Only the kinds of message on a list took a detour. Fetches of the catalog were not on it, and a shard turns its feed on only by a catalog that the directory has just confirmed.
Nor were a lapse's submit and its outcome, or `Awaits` and `LockedOut`, which say what a lock waits for.

The list is gone: a detour carries every message of the protocol. A node also searches for one when a request of its own has no answer. A client's request starts no search, since every long poll would, and a client can ask another node.
Turning the feed on by a stale catalog would have mended only the first symptom.

The cost: while the directory is silent, each node's fetches start searches, as coordinators do for a silent collection. Raft's own messages still take no detour.
The test is `BrokenLinkTest`, which cuts each link in turn. No test asks for a lock's explanation across a broken link.
