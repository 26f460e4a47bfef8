# The targets of convoys, timed

The figures of convoys came from single runs of many builds, on hosts with any steal. So we timed them again in five sittings, each on a fresh 32-core EPYC, with the builds or systems taking turns.
Waits are p50/p99 in ms, and steal is in cores, in brackets. No answer was wrong in any run. [The manual](../docs/performance.md) has the commands.

## Was 100,000 a second lost to a regression?

[A trial build](convoy-ceiling.md) had 6/32 at 60,000 a second and 15/44 at 100,000, once each. Later builds shed at 100,000, on busy hosts. We guessed that it was either the host or a commit after `08a44f97`.

| | First | Second | Third |
| --- | --- | --- | --- |
| 60,000, `08a44f97` | 668,405 shed (18.6) | 13.9/83 (0.01) | 10.0/49 (0.01) |
| 60,000, `f33dd39f` | 11.7/250 (0.05) | 7.9/54 (0.01) | 7.3/65 (0.02) |
| 100,000 in memory, `08a44f97`: carried; shed | 66,652; 611,741 (0.05) | 83,566; 235,438 (0.01) | 85,511; 153,661 (0.03) |
| That, `f33dd39f` | 83,008; 198,045 (0.02) | 97,765; 6,291 (0.03) | 91,134; 22,313 (0.03) |

**Both guesses were wrong about 100,000.** The later build is no worse, and neither holds that rate with no steal, while 20 to 23 cores are busy. The trial let turns wait 0.2 ms where the default is 0.3, which was not tried again. Its run may also have been lucky.
The host does explain the medians of 14 to 21 at 60,000. There the disk wrote 490 to 540 MB/s, which is its limit, and may be what sets the p99.

## The last build against 0.2.0

| | First | Second | Third |
| --- | --- | --- | --- |
| Trace at 30,000, `df18e467` | 21.7/78, 47 shed (2.7) | 17.7/25, 30 shed (0.01) | 17.2/25, 62 shed (0.01) |
| That, `9a171f4d` | 15.3/63, 331 shed (1.6) | 5.0/12.0 (0.01) | 5.0/11.4 (0.01) |
| 60,000, `df18e467` | 85/3,015, 609 shed (3.3) | 25.7/54 (0.02) | 26.5/435, 21 shed (0.02) |
| That, `9a171f4d` | 20.3/336, 463 shed (1.2) | 9.8/73 (0.01) | 7.7/48 (0.01) |
| 80,000 in memory | 103, carried 67,045, 135,584 shed (0.06) | 8.0/161, 9 shed (0.06) | 8.9/48 (0.10) |
| 100,000 in memory | 224/1,149, carried 98,786, 6,291 shed (0.01) | 81, carried 85,499, 222,992 shed (0.01) | 84, carried 83,503, 187,630 shed (0.55) |
| The leader killed at 30,000: the two bad seconds' p99; the longest wait | 561, 418; 800 (3.3) | 279, 236; 350 (0.01) | 253, 285; 368 (0.01) |

A trace has no ramp, so its first seconds are a cold start. On the quiet host they had a p99 of 856, 590 and 26, and of 885, 668 and 102. 0.2.0's three were 2,200 to 3,200.

**An overload feeds itself, and we did not find why.** One run at 80,000 fell behind with no steal, and then carried only 67,000, while the next run on that machine carried 99,000. Runs that shed much have a median near 80 to 100 ms and idle cores. That points at the door's credits more than at the loops, but it is a guess.

## Against the first version

On the trace at 30,000, `c18b772` committed 6,097, 8,025 and 8,090 a second, with a mean steal under 0.1. Between its runs `c2d77eeb` had 5.4/12.7, 6.1/68 and 5.1/10.6, with a steal of 0.02 at most and nothing shed.
The 68 came from two seconds of 140 to 200, and the first run had one of 216 in its warm-up. So a quiet host does not always meet the target of 20. Those seconds were not traced.

## The peers

[The runs](experiments/peers/runs.txt) are those of the manual's plot. PostgreSQL had huge pages. Landfall ran its built-in `tidewell` workload there, and the peers replayed the script's traces.

MongoDB took 38 to 50 ms of CPU for a booking on two shards, which looked like a mistake of ours. We checked three things, once each:

- Version 8.0.23 had 34/75 at 500 a second (0.03), and carried 810 of 1,000. So it is not the version.
- With one shard, 8.0.23 had 7.9/14 at 500, 8.0/17 at 1,000 and 9.9/27 at 2,000, and served 87% of 4,000 (0.03). So the two-phase commit and the second set of five cost a factor of four.
- A profile had more than half of the busy samples in the kernel, mostly waking threads, and no hot spot in the server. That run had a steal of 20, and served 45% of 500, so it says little.

MongoDB's own build, more routers and separate machines were not tried. The manual therefore gives both layouts, and a warning.

## Each feature

One run of `tools/features/run.py --millis 900` at `afa1d5d1`, with Node.js 20 and Python 3.12. The mean steal was 1.3, so the commands' times are probably long. No gap was mended.
A cell has one caller's median in ms; keys a second with 128 callers, or with 4 if the calls are large; and the µs of CPU that a key costs the client + the nodes. A command's cell is its whole run in ms.

| Feature, keys | Java | Node.js | Python | HTTP | Command |
| --- | --- | --- | --- | --- | --- |
| put, 1 | 2.1; 13,000; 79 + 280 | 3.3; 6,900; 150 + 270 | 3.3; 5,800; 170 + 230 | 2.5; 4,500; 250 + 930 | 1,121 |
| put, 1,000 | 15.7; 120,000; 3.4 + 34 | 47.9; 27,000; 31 + 45 | 17.7; 110,000; 6.2 + 30 | 21.1; 110,000; 3.1 + 45 | 1,413 |
| insert, 1 | 3.2; 9,600; 80 + 330 | 3.9; 5,300; 190 + 390 | 3.9; 5,300; 190 + 330 | 2.8; 4,800; 210 + 1,000 |  |
| insert, 1,000 | 15.3; 150,000; 1.0 + 24 | 49.4; 22,000; 40 + 46 | 26.2; 89,000; 9.3 + 30 | 21.1; 110,000; 3.0 + 36 |  |
| delete, 1 | 2.8; 12,000; 71 + 310 | 3.8; 6,000; 140 + 270 | 4.3; 4,400; 210 + 430 | 3.6; 4,000; 220 + 990 |  |
| delete, 1,000 | 12.9; 120,000; 1.4 + 36 | 36.3; 43,000; 20 + 34 | 26.3; 100,000; 5.6 + 29 | 16.1; 180,000; 1.4 + 21 |  |
| add, 1 | 1.8; 21,000; 62 + 220 | 2.4; 7,000; 130 + 260 | 3.0; 4,600; 200 + 320 | 2.8; 3,300; 280 + 1,000 |  |
| add, 1,000 | 8.1; 290,000; 1.2 + 12 | 30.8; 45,000; 22 + 21 | 16.3; 140,000; 6.3 + 17 | 14.0; 180,000; 1.4 + 26 |  |
| check keys, 1 | 2.5; 12,000; 73 + 320 | 3.3; 6,500; 120 + 300 | 4.6; 5,300; 180 + 330 | 3.4; 4,100; 220 + 990 |  |
| check keys, 1,000 | 5.4; 560,000; 0.8 + 5.7 | 17.1; 81,000; 12 + 10 | 8.4; 310,000; 3.2 + 7.6 | 7.9; 420,000; 0.7 + 7.4 |  |
| atomic put in two collections, 1 | 1.6; 25,000; 53 + 160 | 2.3; 5,100; 210 + 190 | 2.7; 5,700; 180 + 210 | 2.3; 5,000; 210 + 990 |  |
| atomic put in two collections, 1,000 | 17.8; 160,000; 3.3 + 37 | 64.9; 18,000; 55 + 62 | 24.7; 84,000; 11 + 41 | 24.5; 120,000; 4.6 + 47 |  |
| `transact`: read, then put, 1 | 2.0; 17,000; 99 + 330 | 4.0; 4,400; 260 + 410 | 4.2; 3,100; 350 + 340 | 3.9; 2,600; 370 + 1,400 |  |
| `transact`: read, then put, 1,000 | 18.0; 140,000; 2.2 + 29 | 95.1; 11,000; 120 + 120 | 28.5; 66,000; 13 + 40 | 26.5; 88,000; 3.4 + 43 |  |
| read, 1 | 0.8; 56,000; 41 + 41 | 1.4; 16,000; 48 + 62 | 2.0; 10,000; 89 + 92 | 1.5; 5,800; 170 + 570 | 792 |
| read, 1,000 | 3.2; 810,000; 0.7 + 2.9 | 9.1; 150,000; 5.9 + 6.1 | 6.8; 260,000; 3.8 + 3.1 | 7.5; 410,000; 2.0 + 4.9 | 973 |
| snapshot, 1 | 6.6; 10,000; 89 + 230 | 6.2; 4,300; 190 + 350 | 6.9; 2,900; 370 + 440 | 3.7; 5,900; 170 + 580 | 1,789 |
| snapshot, 1,000 | 8.1; 260,000; 0.9 + 6.4 | 13.9; 130,000; 6.8 + 7.7 | 14.4; 160,000; 6.5 + 8.6 | 12.3; 170,000; 2.3 + 10 | 1,794 |
| check a collection | 2.9; 21,000; 59 + 230 | 3.8; 7,500; 110 + 380 | 4.0; 6,100; 170 + 500 | 3.6; 5,200; 190 + 1,100 |  |
| put 256 KiB | 9.2; 220; 2,900 + 18,000 | 12.9; 150; 4,400 + 26,000 | 10.9; 160; 3,200 + 33,000 | 15.7; 160; 3,300 + 25,000 | 1,133 |
| read 256 KiB | 2.2; 1,100; 370 + 1,400 | 3.8; 500; 2,200 + 2,600 | 3.7; 580; 1,300 + 2,700 | 6.6; 350; 2,400 + 5,600 | 1,122 |
| look up an outcome | 1.0; 30,000; 110 + 180 | 0.9; 12,000; 96 + 110 | 1.4; 11,000; 88 + 110 | 1.0; 6,500; 150 + 490 | 846 |
| scan, 10 | 0.9; 380,000; 6.3 + 14 | 1.1; 78,000; 11 + 16 | 2.0; 43,000; 22 + 22 | 1.4; 53,000; 19 + 73 | 799 |
| scan, 20,000 | 59.2; 900,000; 0.5 + 2.3 | 160.8; 160,000; 6.8 + 3.5 | 94.9; 320,000; 3.2 + 2.3 | 158.6; 330,000; 2.3 + 7.3 | 1,569 |
| reverse, 10 | 1.5; 210,000; 6.7 + 20 | 2.0; 69,000; 12 + 23 | 2.8; 45,000; 22 + 27 | 2.2; 46,000; 20 + 72 | 812 |
| reverse, 20,000 | 82.1; 700,000; 0.6 + 2.7 | 196.3; 150,000; 6.6 + 4.8 | 121.6; 260,000; 3.7 + 3.6 | 191.0; 330,000; 2.4 + 6.4 | 1,745 |
| changes, 10 | 1.9; 140,000; 8.8 + 33 | 2.4; 81,000; 11 + 35 | 2.7; 41,000; 23 + 41 | 2.0; 54,000; 17 + 76 | 891 |
| changes, 20,000 | 179.8; 280,000; 2.0 + 8.3 | 253.5; 200,000; 4.8 + 8.9 | 197.8; 230,000; 3.3 + 8.8 | 227.6; 240,000; 1.7 + 11 | 1,465 |
| put, until a stream has it | 3.3 | 4.0 | 5.2 | 11.0 |  |
| import CSV, 100 |  |  |  |  | 1,844 |
| import CSV, 200,000 |  |  |  |  | 3,373 |
