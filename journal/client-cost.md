# What a booking costs the Java client

## The problem

A profile at 9,000 bookings a second gave the benchmark's process 81 µs a booking. About 23 were system calls and gRPC's framing, which are paid by the message and so fade at higher rates.
About 12 built a call as protobuf objects and then walked it three times: for half surrogate pairs, for its size and for its bytes. About 6 hashed keys and drew numbers for the benchmark itself.

## Method

[`ClientCost.java`](experiments/client-cost/ClientCost.java) sends Tidewell's bookings at 20,000 a second from two cores to five stubs on two others, with a linger of 1 ms and no check of the answers.
Each figure is the mean of 9 s after 14 of warm-up, in µs for the client's threads and the caller's. The runs alternated.

| | µs a booking | KB allocated |
| --- | --- | --- |
| Protobuf objects | 39.8, 38.7, 38.2 | 20.3, 20.9, 21.6 |
| A draft writes its parts in one pass, and a read's request is built once | 36.9, 36.3, 33.5 | 19.5, 19.3, 19.5 |

**That is 9%, where we had expected 15.** The two changes were not measured apart. Four earlier pairs, on cores that others were using, could not hold the rate, and were discarded.

Only the parts are written by hand. A transaction's other fields, reads and answers stay with protobuf, so a new field there needs no new code. `DraftTest` holds the two encodings equal.

**Cost.** `Draft.build` now parses what the draft has encoded, so that there is one encoder. A transaction that is built and then submitted is thus encoded twice, which was not measured.
Half a surrogate pair is refused by `build`, where it was by `submit`.

## The generator

Each key and ID is now hashed once, and a Zipf draw searches one slice of its table. The traffic of a seed is the same. The profile gave those 4.5 and 1.7 µs before; the gain was not measured by itself.

## Left

Of what remains, decoding answers is about 7%, sending 14%, and the caller's sleeping between bookings 4%. The rest is spread over futures, maps and gRPC.
A booking still allocates 19 KB, which is the next thing to look at. The aim was a third off, and is missed.
