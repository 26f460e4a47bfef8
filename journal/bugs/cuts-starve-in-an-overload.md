# No cut could be taken during an overload

**Open, with no test.** `testing/audit/under-load` ran hot collections, atomic bookings, relays and faults at `fa230e5b`'s server code, on cores that other checks had filled. It shed 71% of its bookings, and none was wrong.

Its first cut came after 196 s, at the 33rd request, and its four last snapshots were all refused. So the stream lacked four transfers of the last seconds, which the judge counted as broken, and the judge then crashed for want of a snapshot.
We take those four to be late and not lost, but the record does not show it. A continuous backup would fall behind in the same way.
