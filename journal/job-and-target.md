# The job and the target

## The problem

"Fast" and "correct" cannot be tested until someone says whose traffic, and which number. We fixed both before
designing anything. The user is Tidewell, an imagined freight marketplace: a booking writes to 2 to 6 of 300
collections, each its own 5-member consensus group. Peak is 30,000 bookings a second, and 40% of them touch the hottest
1% of collections. [`tools/tidewell.py`](../tools/tidewell.py) writes that traffic.

## The number

**Bookings a second with the slowest 1% under 100 ms**, with five replicas, fsync on and every answer checked.
Each rule closes a way to look good without being good:

| Rule | Without it |
| --- | --- |
| Load is open-loop, and a wait runs from the intended start to the final outcome | A stalled system slows its own load, and reads and retries go uncounted |
| Starved, shed and partial bookings are infinitely late; 99.9% must commit or be rightly refused | Dropping the hard bookings would improve the result |
| The headline trace is `--rmw`: every booking depends on a revision that its client read | Server-side `add` would sidestep the optimistic check that we set out to measure |

## What others reach

We replayed the bookings on two stores that commit across keys: five servers on one 32-core machine, fsync on.
"Sustained" here is looser than our rule: 99% committed, with their p99 within 100 ms.
[Details and caveats](../tools/peers/RESULTS.md).

| Store | Trace | Sustained, bookings/s | CPU-ms a booking |
| --- | --- | --- | --- |
| etcd 3.4.23, one Raft group | `--rmw` | **5,000** (p99 48-75 ms; 133-141 ms at 6,000) | 2.5-2.6 |
| | skewed / uniform | 4,000 / 5,000 | 2.7 / 2.3-2.5 |
| Ignite 3.1.0, 300 Raft groups | skewed / uniform | 250 / 1,000 | 39 / 22 |
| Ignite 3.1.0, 10 Raft groups | skewed / uniform | 250 / 2,000 | 30 / 11 |

Both promise more than Landfall does: their commits are always atomic. Ignite's skewed figure is set by stalls that we
did not diagnose, and our client may be at fault; its uniform figure is the better guide.

## What followed

- Tidewell's peak is six times the best of these. At etcd's 2.5 CPU-ms a booking it would take 75 cores, so the cost of
  a booking has to fall; spreading it over more groups is not enough. Ignite was slower with 300 groups than with 10.
- 30,000 bookings are about 300,000 replicated operations a second. That became the test for
  [the Raft library](raft-library.md).
- One revision for a whole collection allows one winner a round trip, a few hundred a second, and a hot collection
  needs 4,000 to 15,000. So checks are by key by default, and the whole-collection check remains as the baseline.
- Overload must not cost throughput. With 12,000 offered, etcd committed 5,919 a second with 64 in flight and 3,073
  with 1,024.

## What went wrong

- etcd's default batch limit more than halved its throughput (3,139 against 7,410 at saturation), and a 4 ms cap on
  our own retry back-off pushed its p99 to 109 ms at 4,000 a second. An untuned peer would have flattered us.
- One Ignite run ended with 14 of 264,464 counters wrong, and the cause was never established. A run whose answers are
  not checked would not have shown it.
