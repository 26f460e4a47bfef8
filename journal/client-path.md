# From the Java client to a leader and back

## The problem

A booking makes about three calls. We believed that four in five went to a node that had to pass them on, and that the API and the gateway took a quarter of
the nodes' CPU. [Packets are what runs out](network-thread.md) between zones, and the client sent about one for each booking.

**The first belief was wrong.** The client has [sent calls straight to leaders](speed.md) since the first version, but nothing tested or counted that.
In traced bookings at 30,000 a second, a submit takes 0.2 ms from its gateway to its coordinator, where a message between nodes takes 2.
The counter `forwarded` now shows the calls that miss, and `ClientTest` holds the client to it.

**The second was too high.** In a profile at 30,000 a second the API's threads had 9% of a node's CPU, and the gateway, its routes and its budget 7.5% on the loops.
A third of the first is the kernel. No single method had more than 1.3%. The client and the benchmark took 0.10 ms for a booking: a quarter in the kernel and gRPC,
an eighth in encoding calls, and an eighth in checking answers.

## How long a message waits for more

The client left 0.2 ms between two messages on a link. The node left nothing: each answer woke the session's thread, which sent the few that had arrived by then.
So one turn of a loop could cost each client several packets, and each cost the loop a system call.

| Option | Verdict |
| --- | --- |
| A fixed linger of 1 ms | Not built. It adds half a millisecond to each of a booking's four trips, which is a quarter of the whole wait at 5,000 a second on one machine |
| A linger that follows the rate of calls | Not built. A link carries 3,000 calls a second in that case, and 6,000 between zones at the target, where packets are dear. The rate does not tell them apart |
| Handing answers over at the end of a loop's turn | Not built. Four loops with a beat of 1 ms would still send each client 4,000 messages a second |
| **A quarter of the measured trip, 1 ms at most** | Built. The cost is a fixed share of the trip, and the messages grow when the network or a thread is busy |

The client measures the trip as its wait less the node's own time, and sends its linger in each message, so the node needs no rule of its own.
Both ends use one `Pacer`. The first message after a pause leaves at once. While a stream is busy a timer sends, so neither a loop nor an application's thread wakes anybody.

Three smaller changes were measured with it:

- A call is encoded by the thread that made it. The link's thread had spent most of its encoding time on cache misses.
- A loop's letters to itself are delivered by one task. A turn of more than 2 ms put most of them off, and a call then reached its leader a turn late.
- A group's route is found in an array, and a name is checked for tracing without being decoded again.

Alternately on one 32-core machine, with `tools/measure.sh --hops FILE`. Packets include those between nodes. Steal is in cores.

| Rate | Code | p50 | p99 | Packets a booking | CPU-ms, nodes | CPU-ms, client | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30,000 | Before | 26.1, 21.6, 21.8 | 73, 61, 87 | 3.03, 3.27, 3.28 | 0.65, 0.63, 0.63 | 0.098, 0.106, 0.105 | 0.3, 0.2, 0.1 |
| 30,000 | After | 18.7, 22.8, 23.8 | 50, 65, 68 | 3.00, 2.61, 2.57 | 0.62, 0.61, 0.64 | 0.096, 0.089, 0.092 | 0.0, 0.8, 0.3 |
| 5,000 | Before | 13.1, 9.2, 9.4 | 30, 20, 20 | 18.9, 23.8, 22.7 | 2.49, 2.48, 2.48 | 0.38, 0.32, 0.34 | 1.9, 0.0, 0.1 |
| 5,000 | After | 9.0, 9.3, 9.2 | 19, 20, 19 | 24.3, 23.9, 24.0 | 2.45, 2.46, 2.48 | 0.31, 0.32, 0.32 | 0.0, 0.0, 0.0 |

At 30,000 that is a fifth fewer packets and an eighth less CPU in the client. **No gain in the wait or in the nodes' CPU is shown.** The client allocates 1 to 2 KB more for a booking,
since it holds each call in both forms. On loopback the trip is short, so the linger stays well under its limit, and the case that it was made for is a client in another zone.

At 50,000 a second (`--seconds 34 --warmup 18 --ramp 12`) neither held the rate. Before, 252,827, 32,453 and 3,464 bookings were shed, and after, 147,066, 2,769 and 73,099.
The first run had 1.7 cores of steal. The busiest thread of the client was 38 to 66% busy and that of an API 24 to 37%, so neither was the limit.

## What the same profile showed between zones

On an 8-core machine in three zones, before this change, the API's threads had 18% of the node's CPU, and waking them took another 3% on the loops. Two thirds of their time was in
sleeping, waking and sending. Each generator sent 1.2 to 1.5 packets for a booking. So the belief was right for that case, and the cause was the number of messages.

## Not done

- **Sending answers when calls arrive,** in place of a timer. It would halve the wake-ups of a session's thread, which we put at 1 to 2% of a node's CPU between zones.
- **Encoding answers on the loop,** where they are in the cache. It would save about 1% of a node's CPU, but on the threads that have time, and add to those that have none.
- **Opening links only where the traffic is worth one.** A client has a link to each address that it is given and to no other, so the application bounds its connections
  by giving fewer. Choosing for it would put a busy client's calls on a few small nodes, and that needs measuring on [a large cluster](../docs/scale.md).
