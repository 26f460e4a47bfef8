# Fewer watermarks, and how many shards

**The problem.** Three costs grew with the cluster. Each shard sent each collection up to two watermarks a second. Each new collection weighed and copied all the others. And loading 12 million keys on 1,000 nodes showed a quarter done after 330 s.

## Watermarks

One now goes along with a part only after 16 parts or 5 s. Those that go alone are as before, four a second, and a collection whose receipts take much memory still asks.

By estimate, a watermark costs about 4 µs on five nodes, and a receipt 0.3 µs for each second that it is kept, since every save copies it. For r parts a second between a shard and a collection, the best interval is then the root of 27 / r: 1.1 s at 20 a second, and 6.7 s at 0.6. So a longer limit than 5 s would gain nothing.

Counted on 15 local nodes, with 30 shards, 100 collections and 2,000 bookings a second: 0.32 watermarks a booking. The old rule gives about 2.2 there, by arithmetic. Its CPU was not measured by itself.
With 60 shards, 3,000 collections and 30,000 a second the arithmetic gives 0.9, which misses the aim of 0.5.

## Shards

The plan was at least 64, so that five machines could grow to 100. Five local nodes on 11 busy cores, at 10,000 a second, alternately, with the old watermarks:

| Shards | CPU ms a booking | Bytes allocated | Messages |
| --- | --- | --- | --- |
| 20 | 0.424, 0.390 (the second shed bookings) | 47,800, 48,000 | 15.0, 13.9 |
| 60 | 0.506, 0.430 | 55,100, 54,700 | 16.4, 17.0 |

More shards put fewer bookings in each entry. So five nodes keep 20, and a larger cluster gets two for each founder, where it had four.
**The price:** a cluster grown from five has 20 coordinators. At 200,000 a second each handles 90,000 messages a second, which is about one loop. We estimate its limit there.

## Creating

The scheduler counted every group about eight times for each new one, and each version of the catalog copied every name. The counts now follow the catalog, and versions share buckets of names.
CPU of the directory's thread, scripted, on 30 nodes:

| Collections | Before | After |
| --- | --- | --- |
| 3,000 | 1.6 s | 0.16 s |
| 10,000 | 17.5 s | 0.49 s |
| 20,000 | 49 s | 1.4 s |

One array of references is still copied for each. That is most of the rise from 50 to 70 µs.

## Loading

The run on 1,000 nodes was not repeated, so its cause is not proved. We found two things, and ruled out one.

- **The count was one generator's share.** It now says so, and also counts batches that were sent again.
- **Generators are separate tenants.** While a node sees several, it gives each 6 MiB of bulk work every 750 ms, which is 20,000 keys a second. Setting up 600,000 keys through one gateway took 8.7 s alone, and 31.8 s beside two other busy addresses. That protects bookings, and stays.
- **A long beat and relays are not it:** 15 nodes on three cores, with a beat of 29 ms, loaded 55,000 keys a second, and sent no batch twice.

On thirty machines, creating 2,700 collections and loading the 12 million keys now took about 50 s.
