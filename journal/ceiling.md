# Past 30,000: the hot key, the busiest loop, and a node that returns

This goes on from [speed.md](speed.md). The runs here are single and 25 to 70 s long, on machines whose hosts had other
tenants, so they show a direction. [The figures](../docs/performance.md) have the repeated runs. "EPYC" is one 32-core
machine. "Zones" is five 8-core machines and a client, in three zones.

## What sets the ceiling

We had thought that CPU did. At 45,000 a second, a third of the machine was idle, and p99 in most seconds was 60 ms. Yet a
thousand bookings stood in line, and nearly all on four keys: lane 0 of each hot collection, and the largest shipper's
balance. Each gets 0.1% of the bookings, and serves one for each *cycle*: a read's answer, the client, and two rounds.
A cycle of 24 ms is full at 40,000 a second. So the cycle and the CPU run out at about the same rate, and every
millisecond that saves CPU by batching also lengthens the cycle.

## Urgent transactions

A read that had to wait for its turn says so, the client marks the transaction `urgent`, and its rounds skip the pace.
About 3% of bookings are urgent at 40,000 a second.

| | Before | With urgency |
| --- | --- | --- |
| EPYC, 40,000/s: p50, p99, starved, shed | 54, 230, 1,238, 13,387 | 44, 145, 143, 0 |
| Zones, 30,000/s: p50, p99, starved | 76, 167, 1,202 | 64, 125, 312 |

Three alternating pairs later ran on a host so busy that [they showed nothing](../journal/earlier-figures.md#single-gains).
An urgent submit is only 5 ms faster than the rest (25 against 31 ms). We had expected 10. Most of a cycle is the thirteen
times that a message waits for a busy loop's next turn, and urgency cannot shorten those.

Ways of knowing that we did not build: the transaction's age, which depends on the client's clock; and a message from the
hot collection to the coordinator, which would come too late for the first round.

## A pace that follows the load

A loop now reads its *strain*, the share of time in which it ran or waited for a core. With time to spare it shortens the
pace from 5 ms to 1, and then its beat from 0.7 ms to 0.2.

| EPYC | Fixed | Following the strain |
| --- | --- | --- |
| 5,000/s: p50, p99, CPU ms a booking | 25, 65, 2.2 | 13.5, 24, 2.6 |
| 40,000/s: the same | 44, 145, 0.54 | 43, 118, 0.53 |

It costs CPU where there is some to spare. A fixed pace of 1.5 ms at 30,000 a second gave a p50 of 21 for 27, the same p99,
and 16% more CPU. One of 8 ms at 40,000 saved 1% of the CPU, and p99 was 220.

## Three times, a remainder put the load on one loop

A group runs on the loop that its number gives, modulo the number of loops. Every booking touches about six of a cluster's
twenty loops, so the busiest loop sets everyone's wait. Averages over a node hid all three of these.

1. **Homes went round the nodes.** With five loops on five nodes, all that a node led was on one loop, and 30,000 offered
   gave 22,276. Seven nodes had loops at 90% beside loops at 28%, and a submit took 81 ms; with homes spread over loops it
   took 45.
2. **A dead node's groups chose their next leader by their number modulo the four survivors.** With four loops, all the
   groups of one loop went to the same survivor's same loop, and doubled its load. `Scatter` now chooses.
3. **The directory evened out nodes.** The loop with a hot collection ran at 80% beside others at 62%, and its node looked
   ordinary. It now evens out each `Lane`.

## A node that returns

It took back all its groups three seconds after catching up in each, while it was still catching up in others and running
uncompiled code. Busy groups now wait until the loop has stopped feeding that node, and go home over 30 s. A checkpoint
also stopped each loop for about 40 ms, to save all its members at once. Those saves are now spread over half a second.

That was not enough. For five seconds of catching up, p99 was 1 to 4 s. Our first guess was that rare branches threw away
compiled code, but forbidding the compiler to prune them changed nothing, and cost 3 to 7% of the CPU. It was the catching up
itself. Held to a little more than the rate of new writes, its worst second had a p99 of 208 ms. So `FeedPace` does that
while a loop is busy and the group has a voter to spare. **The price is that a node is behind for about twice as long as it was down.**

Moves for load also showed: a second with a p99 of 320 to 1,100 ms, some 20 s into a run. A ledger shard's hand-over holds
back a twentieth of all bookings, so shards now move only as a last resort, and busy groups move one at a time. Two seconds with a p99
near 200 remain, and we have not shown that the moves gain more than that on Tidewell. Parting hot collections only when they share
a loop is the next thing to try.

## What did not help

| Tried | Result |
| --- | --- |
| Reno for BBR, which paces bursts and pauses to measure the path | Zones, 22,000/s: p50 61 and p99 109, against 57 and 98 with BBR. No gain on EPYC either. [The patch](experiments/speed/reno.patch) |
| Sending every entry ahead of the last one's acknowledgement | Zones: p50 58 against 61, within the noise |
| Short scheduler slices for the loops; the same with the store's threads at nice 5 | EPYC, 38,000/s: p99 111 and 99, against 98 |
| The store's threads in the idle class | Loops waited for a core 5% of the time instead of 15%, but stalled on those threads' locks, and a node grew by 1 GiB |
| Six loops on EPYC; three or two in zones | Six waited for a core a quarter of the time. Fewer were slower: p50 104 and 82, against 64 to 68 |
| Seven machines in zones, for five | p50 68 against 64 to 70 |
| 40 ledger shards, for 20; twice the threads for the collector and the compiler | EPYC, 40,000/s: p50 36 and 37, with no clear change in p99 |
| Syncing every 0.6 ms, for 1.2 | No change |

## Three zones: the network is not 2 ms under this load

Idle, a ping between those machines took 2 ms. At 30,000 a second it took 4.6 to 6.2 ms at the median and 10 to 14 at p99,
because their traffic goes through tunnels on their own cores. The loops were turning every 0.3 to 0.6 ms meanwhile. A
booking makes seven round trips, so that is 40 of its 65 ms, and the hottest key's cycle becomes 45 ms.

## Designs that we thought about and left

- **Answering the next reader when COMMIT arrives, before it commits.** It would take one of two rounds out of the cycle.
  But only a committed entry is an answer, and after a change of leader the revision could belong to another write.
- **Last in, first out on a saturated key.** Fewer would be late, and some would starve while the key still had room.

A filter of a leader's keys in Java was on this list, because it fills within hours at peak. [It was built after all](ageing.md).
