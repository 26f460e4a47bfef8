# Paced links and gathered leaders, on separate machines

**The questions,** which one host cannot answer because its packets cost almost nothing:

1. On five 8-core machines at 30,000 bookings a second, which budget of writes gives the shortest waits, and does a node with cores of its own need any beat?
2. Is the median on thirty machines within a tenth of that on five, and which budget carries 200,000 a second?

## Five machines

Three zones 2 ms apart, AMD EPYC, two generators, at `61e95c93`, which has the budget but still two connections between nodes. A throwaway patch changed the settings every 3 s within one run of 170 s, and every answer was right.
The hosts took 0.6 to 1.3 cores from each server, and that drifted, so only figures in the same place of their lists compare. These are from the generator that lost 0.4 cores; the other lost 1.8.

| Budget | Beat | p50 of each spell | p99 |
| --- | --- | --- | --- |
| None | As before | 41, 32, 35, 49 | 109, 113, 64, 87 |
| 9,000 | As before | 50, 32, 33, 49 | 238, 47, 51, 77 |
| 9,000 | None on the loops | 28, 34, 27, 48 | 48, 55, 59, 105 |
| 9,000 | Nor on the network's thread | 33, 34, 24, 46 | 60, 63, 41, 130 |
| 9,000 | None | 34, 40, 25, 46 | 70, 125, 49, 89 |
| 5,400 | None | 31, 65, 28 | 48, 127, 47 |
| 14,400 | None | 34, 51, 37 | 62, 91, 73 |
| 22,500 | None | 29, 46, 42 | 53, 93, 74 |
| 9,000 | A third | 34, 53, 43 | 90, 91, 72 |
| 9,000 | Only on the loops; each spell precedes the first row's | 52, 33, 49, 52 | 82, 75, 103, 105 |

**Steal moved the median more than any setting did.** In the calmest pass, no beat was about 8 ms faster. A message between nodes took 4.1 ms in the last half minute, of which 1 is distance, and a round 8.4.
A second run, to see what keeping the idle cores awake would gain, never started: our script emptied and restarted some nodes while others of the old cluster still ran.
