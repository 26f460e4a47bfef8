# One locked key stopped the expiry of others

A tester who recorded a cluster under faults found it in the code, and showed it on eight nodes: an atomic confirm that waited for a dead collection kept up to 18 of 19 other reservations for 26 s.

Up to 256 timers share a transaction. One that timed out on a lock was tried again with the same timers.

`LapseObstacles` now keeps apart the timers whose own keys have a staged holder, before anything is submitted. A counter may be in another collection, so its lock is learnt from the loss, which names it.
Timers that add to it then go by themselves, and the batch is halved, in case it has more such counters.

Halving alone was rejected: each level takes a timeout, and a dead collection would get a transaction for every timer.

A locked counter still delays its batch by one timeout, usually 2 s. A loss by timeout names only atomic holders, so an ordinary part that had put the counter [delayed the batch for its hold](staged-counter-delays-other-expiries.md).
The tests are `ExpiryTest.aLockedKeyDelaysNoOtherKey` and `aLockedCounterDelaysOnlyTheKeysThatAddToIt`.
