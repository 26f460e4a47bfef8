# Credits, the planner, `transact` on the gateway and convoys, timed together

One 32-core machine (AMD EPYC), with `tools/measure.sh`. Each figure is one run, and no answer was wrong. Waits are in ms, and steal in cores.
These changes were timed only together. [Training](trained-nodes.md) has figures of its own, and `transact` has none.

## Against 0.2.0, alternately

`--ramp 8 --warmup 16`, for 28 s at 30,000 and 26 s at 60,000. The new build is `b2b12451`.

| Rate | Build | p50 | p99 | Shed | Steal |
| --- | --- | --- | --- | --- | --- |
| 30,000 | `df18e467` | 29, 18, 19 | 81, 32, 36 | 0 | 1.10, 0.01, 0.04 |
| | New | 22, 23, 20 | 42, 45, 33 | 0 | 0.03, 0.01, 0 |
| 60,000 | `df18e467` | 41, 28, 33 | 1,522, 969, 360 | 106, 16, 0 | 0.27, 0.01, 0.04 |
| | New | 36, 33, 38 | 110, 64, 217 | 0 | 0.04, 0, 0 |
| | New, `--convoys`, `--streams 4` | 72, 96, 66 | 6,128, 6,595, 6,115 | 100,539, 146,958, 116,394 | 0.02, 0.10, 0 |

An earlier sitting had no runs of the old build, which lacks the option `--replicas-every 30` that it used. The new build was `4d91bd91`, which differs only in backups and tests. Steal was at most 0.08.

| Rate | Way | p50 | p99 |
| --- | --- | --- | --- |
| 30,000 | Two rounds | 24, 19, 21 | 43, 32, 34 |
| | `--convoys` | 5.1, 4.6, 4.7 | 21, 18, 15 |
| 60,000 | Two rounds | 34, 31, 34 | 59, 50, 167 |

- **60,000 a second had a p99 under 100 in three runs of six.** The others each had a spell of up to 1.6 s, on a quiet host. Its cause was not looked for.
- **Four streams do not carry convoys to 60,000.** So [the guess](convoys.md#what-it-gains) that the client's one stream was the limit is at most part of it. The leader's loops and its one door of credits are the next suspects.
- On quiet hosts the median at 30,000 is 2 to 5 ms longer than 0.2.0's.

## A cold start and a surge, against `bfdb3d2d`

The new build is `1ba17ae9`, which is before a tester's fixes to the pool of credits. They were not timed again.

| Case | `bfdb3d2d` | New |
| --- | --- | --- |
| 30,000 a second with no ramp: the worst second's p99 | 2,916, 3,097, 1,958 | 1,303, 1,122, 1,466 |
| Seconds before the p99 stays under 100 | 5, 6, 4 | 5, 3, 5 |
| Shed | 0, 0, 0 | **96, 0, 112** |
| Steal | 0.16, 0.44, 0.83 | 0.12, 0, 0.62 |
| 60,000 a second, doubled for 3 s: shed | 54,576, 1,031, 2,129 | 1,337, 11,794, 1,527 |
| Steal | 0.40, 0.03, 1.66 | 0.07, 0.32, 0.27 |

The surge shows no difference, since the Java client had a window before. The gain of credits is for callers that have none.
