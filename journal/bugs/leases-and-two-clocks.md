# Two wrong clocks, or two late founders, let one restored disk start a former cluster

**How it showed.** A review found two of these by reading, and they were known issues. In each, two members outlive their leases, and two others leave and are emptied. After a power cut the former five start
first, the fifth from a backup. The two still seem to have leases, so the five deny later writes. The tests are in `LeaseTest`, and each of these forked the directory or a ledger shard before the fix.

| The two | Test |
| --- | --- |
| Have clocks that stood still, and cannot read one peer's. Theirs are then half of the readings, so each keeps its own. So does one that has yet to compare. | `twoClocksThatStoodStill…` |
| Had clocks that were ahead when they dated their leases, and missed a peer then. All clocks are right at the cold start. | `norDoTwoClocksThatWereAhead…` |
| Are founders that took in `init`'s request long after the first election, and never reached the directory. | `norDoTwoFoundersThatWereFormedLate` |

**Cause.** A node dated its lease and judged it by `ClusterClock.nowMicros`, which falls back on the node's own clock. A founder gave itself a lease.

**Fix.**

- A probe's answer carries the lease's date and the node's own clock. The asker judges every lease by the median of the voters' clocks, all of which it waits for anyway (`ProbeAnswers.wallTime`).
- A lease is dated by a time that a majority of one group's clocks had reached, by readings from the last 10 s (`ClusterClock.span`). Without those it is not renewed. The date is taken when the question is sent, so no pause can make it later.
- Only the directory's answer gives a lease. A founder stays `UNCONFIRMED` until it has saved one, so `init` waits for that (`foundersHaveTheirLeasesOnceTheySayThatTheyServe`).

So the date is never too late, and the present never too early, unless three of five clocks are wrong at one time. [Later, one right clock became enough](three-slow-clocks.md).

**Cost.** A probe's answer has 24 bytes in place of a flag, within version 7 of the wire. Nothing stored has changed. `init` takes up to about a second longer, and a power cut that costs a disk before it has returned can need an order.
A node fetches the catalog once more when it starts. It renews no lease while most of its first group is down, or while too few of the clocks that it can read are right, and then counts as bad in a cold start ten minutes later.
