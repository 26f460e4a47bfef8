# A drawn workload fell to 1,100 bookings a second

**How it showed.** Seed 4139614 has no contention, and [a hunt](../bounded-waits.md) saw it commit 1,100 of 20,000 bookings a second. It asks one disk for 600 MB a second, which explained an overload, but not that fall.

**The cause** was in the benchmark. It sheds bookings while 200,000 calls are open. Plain reads counted towards that, and were never shed. This workload has 3.3 of them for each booking.
Once they overloaded the cluster, they alone filled the limit, and few bookings were even sent.

**The fix.** Reads are shed at the same limit. The test is `DriverTest.readsKeepToTheLimitThatShedsBookings`, which fails without it.

**The runs.** The seed with 100,000 records and as many counters, on five small nodes of a very busy machine, with a surge of 30 s. Each was run once.

| Offered a second | Calls open | Committed a second |
| --- | --- | --- |
| 9,600, before | under 185,000 | about 5,500 |
| 19,200, before | 200,000 within 3 s | 2,340, and under 400 in three seconds |
| 19,200, after | the same | 6,090, and at least 1,070 in each second |

The workload was not run again at its full size, so something else may have added to the first fall. After the fix there was still one dip of four seconds, when the first calls that had waited in the client ran out of time.

**What it cost.** In an overload the benchmark offers fewer reads, and counts those that it sheds as never answered. Earlier figures for overloaded workloads that have plain reads may be too low.
