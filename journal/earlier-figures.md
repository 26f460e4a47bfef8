# Figures of earlier builds

The headline before the hot path was reworked. [The manual](../docs/performance.md) has the present figures.

**The target is not met yet.** It is 30,000 bookings a second with p99 under 100 ms, in three zones. Five 8-core machines carry that rate for ten minutes. But while their hosts took 1.5 to 2.5 cores from one of them,
the median p99 of five runs was 162 ms, and a few bookings were shed. Twelve machines had a median of 113, and carried 50,000 a second with a p99 of 98.

## What the last fixes cost

One 32-core machine (AMD EPYC), alternately, with `tools/measure.sh --rate 30000 --seconds 28 --warmup 16 --ramp 8`. Every run is given. None had a wrong answer, or starved or shed a booking.

| Commit | p50 in ms | p99 | p99.9 | CPU ms | Steal |
| --- | --- | --- | --- | --- | --- |
| `630ad18`, before them | 30, 25, 22 | 50, 46, 51 | 59, 58, 71 | 0.54, 0.52, 0.53 | 2.2, 1.5, 0.3 |
| `2879086` | 32, 23, 21 | 63, 58, 47 | 108, 97, 70 | 0.52, 0.53, 0.52 | 2.9, 0.2, 0.0 |
| `630ad18`, in a later sitting | 31, 26, 21 | 62, 50, 57 | 76, 70, 121 | 0.55, 0.54, 0.53 | 1.9, 1.2, 0.0 |
| `6e1003a` | 31, 24, 21 | 58, 74, 136 | 72, 99, 255 | 0.54, 0.56, 0.56 | 2.2, 0.1, 0.0 |
| `630ad18`, in a third | 24, 21, 21 | 61, 46, 98 | 103, 82, 159 | 0.59, 0.50, 0.53 | 0.3, 0.0, 0.0 |
| `a8d2a51` | 34, 22, 21 | 58, 72, 119 | 70, 99, 172 | 0.54, 0.54, 0.54 | 3.0, 0.0, 0.0 |
| `630ad18`, in a fourth | 25, 21, 20 | 46, 52, 124 | 73, 75, 290 | 0.56, 0.54, 0.52 | 0.6, 0.1, 0.0 |
| `99767b4` | 21, 22, 22 | 38, 156, 104 | 48, 279, 159 | 0.54, 0.58, 0.57 | 0.0, 0.0, 0.1 |

But for one run with much steal the median is within 2 ms, and the CPU is up by about 3%, or 6% in the last sitting. In the first three sittings the tail was worse in two runs of three, and in the last its median was twice as long.
Four of the twelve runs with fixes missed the target of 100 ms, two of them at `99767b4`, and so did one of the twelve of `630ad18`. The bad runs had a few slow seconds. We did not find out why. Nothing below was measured again.

## The code before those fixes

Waits are in ms. No run had a wrong or an unchecked answer. Steal is the most cores that the host took from one machine.

**8-core machines in three zones,** 2 ms apart when idle, with a generator in each zone, at `8762751`. The runs followed each other, and both clusters ran at once. A short run counts its last 20 s.

| Machines | Offered/s | Length | p50 | p99 | Starved, shed | CPU ms | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 30,000 | 42 s, four times | 64, 55, 49, 56 | 162, 168, 89, 110 | 0; 0, 30, 7, 0 | 0.49 | 2.4, 1.5, 2.1, 2.0 |
| 5 | 30,000 | 10 minutes | 72 | 200 | 0; 2,593 | 0.52 | 2.5 |
| 5 | 50,000 | 42 s | 157 | never | 317; 116,589 | 0.52 | 1.9 |
| 12 | 30,000 | 42 s, four times | 52, 49, 51, 52 | 159, 81, 102, 174 | 0; 0 | 0.79 | 4.0, 1.8, 2.4, 2.6 |
| 12 | 30,000 | 10 minutes | 50 | 113 | 0; 24 | 0.80 | 1.6 |
| 12 | 50,000 | 42 s | 49 | 98 | 0; 0 | 0.57 | 1.6 |

The hosts decide much of this. Earlier builds of the same day had 45/72 and 55/87 on five machines, and 39/63 on twelve. On the busiest hosts, where the round trip reached 17 ms, five had 76/160, 92/202 and 165/821.

Ten cold starts of five machines at 30,000 a second, with no ramp, all kept up at `9e1f49c`. Steal was 1.6 to 3.8, p99 from the 15th second on was 119 to 269, and eight of them shed between 7 and 883 bookings.

**One 32-core machine,** alternately, with `tools/measure.sh --rate 30000 --seconds 28 --warmup 16 --ramp 8` and `--rate 5000 --seconds 22 --warmup 15`. Nothing was starved or shed.

| Commit | Offered/s | p50 | p99 | p99.9 | CPU ms | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| `cc9535d` | 30,000 | 42, 21, 22 | 250, 60, 57 | 389, 83, 75 | 0.60, 0.63, 0.59 | 4.0, 0.3, 0.7 |
| `ee4c536` | 30,000 | 22, 20, 23 | 43, 57, 44 | 60, 126, 124 | 0.54, 0.52, 0.55 | 0.1, 0.0, 0.6 |
| `293d938`, in a later sitting | 30,000 | 22, 24, 23 | 86, 54, 56 | 144, 116, 124 | 0.56, 0.58, 0.58 | 0.0, 0.4, 0.1 |
| `cc9535d` | 5,000 | 10.3, 8.2, 10.3 | 16, 13, 16 | 20, 16, 19 | 2.4 | 0.5, 0.0, 0.6 |
| `ee4c536` | 5,000 | 5.0, 4.6, 4.9 | 16, 13, 16 | 33, 23, 27 | 1.7 | 0.0, 0.0, 0.1 |
