# Leaders decide; replicas apply

**The problem.** A booking checks about 6.5 keys and IDs, most of them absent. If the log held requests, all five
replicas would look each one up while applying, in order and so on the loop.

| Option | Lookups a booking | Verdict |
| --- | --- | --- |
| Log requests; every replica decides | 32 | Not built. At the 12 µs measured later, that is 0.4 ms of a 0.7 ms budget, and a cold key would stall a loop |
| Apply to the replica before the commit | 6.5 | Not built. A lost term would have to be undone |
| **The leader decides on state of its own, and logs the decisions** | 6.5 | Chosen |

The leader's state runs ahead of the log and is thrown away with its term. `Rounds` holds every answer, reads too, until
all that was decided before it has committed. So "only a committed entry is an answer" lives in one class, and
reservations, queues and turns exist only on the leader.

**The price.** A new leader must save, and rebuild its reservations, before it serves. An entry is valid only in the term
that decided it, which replication guarantees. And a leader's mistake is copied rather than caught by its followers.

**One change to the design's rule 8.** A watermark forgets only finished parts. Had it also released a staged one, an
orphan could vanish before asking the ledger, and its ID would never get an outcome.
