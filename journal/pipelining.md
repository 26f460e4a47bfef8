# Several rounds in flight

A group had one round in flight, so under load a decision first waited for the round before it. With regions 80 ms
apart a transaction [took 520 ms](separate-machines.md), where two rounds and the hops are 400 ms at worst.

## What changed

- **`Rounds`** starts another round once the pace has passed, up to 32 rounds or 2 MiB in flight. A full round skips the
  pace only when none is in flight. Rounds finish in order. `node --depth 1` allows one round, as before.
- **A confirm behind other rounds is an empty entry.** Its commit proves as much, and it needs no second ordering.
- **MicroRaft keeps one request in flight to each follower.** `Outbox.sendAhead` ends that wait, has MicroRaft make its
  next request, and cuts off the entries that are already on their way. MicroRaft then awaits only the newest request,
  so it needs no new timer or probe: after a refusal or a silence it sends all that is unacknowledged, as it always
  did. Only voters are sent ahead to, and only within 64 entries and 4 MiB of what they have acknowledged.
- **A leader counts the durable part of its log.** It used to wait until it had no write outstanding.

## Numbers

Simulated time (`SlowRoundsTest`): five nodes 40 ms from each other, 500 inserts a second into three collections.

| | p50 | p99 |
| --- | --- | --- |
| Depth 1 | 515 ms | 577 ms |
| Depth 32, without sending ahead | 500 ms | 572 ms |
| **Depth 32** | **418 ms** | **437 ms** |

With no delay, two nodes down and disks ten times slower, the median is 137 ms. It is 328 ms if the leader waits for its
disk to be idle.

Five real processes on six cores of a busy machine, in three zones with 40 ms added each way between zones. The client
has no delay and calls the leaders, so the arithmetic is 320 ms at worst. 200 inserts a second into 3 of 30
collections, for 25 s with 10 s of warm-up, one run each. Every answer agreed with the stored data.

| | p50 | p99 | p99.9 | Server CPU a booking |
| --- | --- | --- | --- | --- |
| `--depth 1` | 428 ms | 489 ms | 498 ms | 10.8 ms |
| `--depth 32` | 330 ms | 343 ms | 349 ms | 12.4 ms |

## Faults

No seed failed, with assertions on:

| Simulation | Seeds |
| --- | --- |
| `GroupFaultsTest`, with one call outstanding and with four | 3,000 each, from 7,000,000 |
| `landfall simulate` | 3,000 from 7,000,000, and 3,000 from 7,200,000 |
| The same, with 15 ms added to every link so that rounds overlap all the time | 3,000 from 7,100,000 |

On real processes, `torture --seed 1 --rate 200 --seconds 50` kept all 16 promises over 44,349 operations.

An earlier draft failed 10 of 150 seeds: see [the bugs](bugs/README.md). A planted mistake, counting the whole log in place of
its durable part, failed 1 of 150.

## Limits

- Rounds that are slow for lack of CPU overlap too, so a busy group no longer makes fewer, larger rounds than one for
  each pace. These runs say nothing about what that does to the highest rate.
- Reads that overlap other rounds now write to the log.
- Beyond 32 paces, which is 128 ms, work waits for a round again.
