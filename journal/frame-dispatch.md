# Frames, threads and compiler flags on one large machine

At 40,000 bookings a second on 32 cores, a node has four loops and a network thread. Its loops then cost 210 to 260 µs a booking, where five nodes of one loop each, at a quarter of the rate, cost about 160.
These are the things that we tried against that difference. **None was kept.** All runs are on AMD EPYC, with 100 bookings a second for each collection, and give µs of CPU for a booking without the compilers.

## Sorting frames on the network thread

Every loop scans every frame for its own messages, which was 8 µs in the profile. [The patch](experiments/speed/sorted-frames.patch) has the network thread copy each loop's messages into one buffer a turn.

| | All threads | p50 in ms | Steal in cores |
| --- | --- | --- | --- |
| Shared frames | 428, 394, 398 | 25.7, 20.8, 21.0 | 0.4, 0.0, 0.0 |
| Sorted | 394, 407, 393 | 22.4, 23.1, 22.4 | 0.1, 0.3, 0.0 |
| Shared frames, Netty's pooled allocator | 399, 403 | 20.4, 21.0 | 0.0, 0.0 |
| Sorted, pooled | 401, 398 | 22.2, 27.7 | 0.0, 1.2 |

It saved nothing, and added 1.4 ms. We had taken the 8 µs for the scan. It is the first touch of bytes that another core wrote, and the copy only moves that touch. An earlier sitting had up to 12 cores of steal, and showed nothing.

## Settings

With [the tail](follower-tail.md), before the leaders, the API and the store were reworked. Two runs each, in rotation:

| | All threads | Loops | p50 | p99 |
| --- | --- | --- | --- | --- |
| Defaults | 439, 433 | 245, 244 | 30, 24 | 55, 64 |
| `--loops 2` | 403, 387 | 210, 202 | 44, 33 | 783, 2,210 |
| `--beat 2` (its other run had 13 cores of steal) | 405 | 223 | 37 | 62 |
| The JVM's default inlining | 395, 440 | 216, 246 | 24, 23 | 47, 47 |
| The parallel collector | 409, 435 | 228, 246 | 23, 23 | 42, 54 |
| A core for each loop, and other threads kept off those | 380, 369 | 209, 196 | 23, 22 | 53, 51 |

Half as many turns save only a tenth of the loops' time. So most of the difference is not a price for each turn. It is probably cores that share their caches and execution units with busy neighbours.

At `f0a5d690`, after the first of that rework:

| | 40,000 a second | 60,000 a second |
| --- | --- | --- |
| Defaults | 399 (steal 0.7) | 324, 314. The second fell behind at its end |
| The JVM's default inlining | 359 | 296, 306 |
| Loops pinned, other threads free | 362 | 325, 297. The first carried 53,000, with steal 3.1 |
| Loops pinned, other threads kept off | 329 | 304, 285. The first carried 51,000 |

- **Pinning five neighbours' loops saves 13% at 40,000, and lowers the ceiling.** The twelve cores that are left are full at 60,000. So [a node still pins only when it is alone](pinned-loops.md).
- **Default inlining saves about 5%.** It was turned down because it doubles the compiling that a cold node needs. It is worth taking once a cold start has time to spare.
