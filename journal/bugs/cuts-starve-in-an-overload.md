# No cut could be taken during an overload

`testing/audit/under-load` ran hot collections, atomic bookings, relays and faults at `fa230e5b`'s server code, on cores that other checks had filled. It shed 71% of its bookings, and none was wrong.

Its first cut came after 196 s, at the 33rd request, and its four last snapshots were all refused. So the stream lacked four transfers of the last seconds, which the judge counted as broken, and the judge then crashed for want of a snapshot.
We take those four to be late and not lost, but the record does not show it. A continuous backup would fall behind in the same way.

## The cause

A shard gave a pause up after 500 ms at most, and PREPARE after 1 s. Once queues made a round trip between shards longer than that, every attempt failed, and each still paused commits.
Offering 30,000 bookings a second to five nodes on three cores did not show it: the client held back, and cuts came each second. Links with a round trip of 700 ms did, with no cut in 60 s (`CutProgressTest`).
That this was the first run's only cause is inferred. With the fix, the same audit on three cores shed 38% of its bookings, saw 22 marks and 18 snapshots in 100 s of faults, and kept every promise.

| Option | Verdict |
| --- | --- |
| Let the cut's messages pass the queues | They would still wait in the socket, and for the scheduler |
| A higher fixed limit | A driver that dies in the pause would stop all commits for that long in a healthy cluster too |
| **Raise it to 5 s, only after failures, and only to four times what PREPARE has just taken** | Built. The rest between cuts grows with the pause, which a cap of 1 s had prevented |

## A reader was never told that it had caught up

`caughtUp` was set only on an empty page. Cuts come each second, so a reader that waited as long never got one. Now a page that ends at the newest cut says so.
