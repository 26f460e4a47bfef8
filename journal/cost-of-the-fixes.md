# What the fixes since `25a6fc9a` cost a booking

Several are on a booking's path or behind it: no insert hint in the store, a flush that waits, the bound on the log, Netty 4.2.22, and small checks in the router, the coordinator and the clients. They were timed together, and not each by itself.

Five nodes and the benchmark ran on 32 cores (AMD EPYC), alternately, with `tools/measure.sh --rate 30000 --ramp 10 --warmup 18 --seconds 40`. Every run committed all its 1.05 million bookings, and every answer agreed with the stored data.

| Build | p50, ms | p99, ms | Steal, cores | Nodes' CPU for a booking, ms |
| --- | --- | --- | --- | --- |
| `25a6fc9a` | 46, 25, 22 | 149, 47, 37 | 5.6, 1.1, 0.08 | 0.47, 0.46, 0.42 |
| With the fixes | 31, 22, 20 | 68, 38, 31 | 3.1, 0.04, 0.02 | 0.45, 0.43, 0.39 |

No cost shows. Nor is this a gain: steal fell from run to run, and the old build always went first. At like steal, the p99 was 37 against 38 and 31.

A second batch added a `stat` to each fsync of the log, a name's final loss, and the suspension of unused turns. It was timed in the same way:

| Build | p50, ms | p99, ms | Steal, cores | Nodes' CPU for a booking, ms |
| --- | --- | --- | --- | --- |
| `25a6fc9a` | 23, 25, 18 | 49, 43, 30 | 1.1, 1.7, 0.01 | 0.45, 0.43, 0.38 |
| With both batches | 28, 22, 19 | 52, 35, 30 | 2.9, 0.5, 0.03 | 0.42, 0.43, 0.40 |

The pair with no steal has the same p99, and 4% more CPU, which is within the spread of either build. The later fixes of locks, detours and expiry were not in that build, and this traffic has no losses, declines or snapshots.

A third batch added the order after a power cut, and those later fixes:

| Build | p50, ms | p99, ms | Steal, cores | Nodes' CPU for a booking, ms |
| --- | --- | --- | --- | --- |
| `25a6fc9a` | 22, 18, 19 | 37, 27, 30 | 0.48, 0.01, 0.07 | 0.45, 0.38, 0.39 |
| `4b6a16fc` | 20, 18, 17 | 31, 27, 26 | 0.04, 0.01, 0.01 | 0.40, 0.38, 0.37 |

A fourth added the fixes of what testers found in the third:

| Build | p50, ms | p99, ms | Steal, cores | Nodes' CPU for a booking, ms |
| --- | --- | --- | --- | --- |
| `25a6fc9a` | 18, 19, 19 | 29, 33, 31 | 0.01, 0.07, 0.08 | 0.40, 0.39, 0.40 |
| `544f7d61` | 18, 25, 17 | 28, 50, 28 | 0.01, 1.96, 0.01 | 0.38, 0.44, 0.37 |

The fixes of backup, restore, export and import were not timed.

**Under a retention.** One run of 320 s at that rate, with `RETENTION="--changes 5s"`, had no wrong answer. But `bench` cannot check the order of pruned changes, so it left 18.9 million checks undone and exited with 1. The run's logs were not examined for restarts.

`bench` now follows the changes before they are pruned. With `RETENTION='--changes 5s' tools/measure.sh --rate 30000 --seconds 330 --ramp 10 --warmup 30`:

| Build | Committed a second | Shed | p50, ms | p99, ms | Steal, cores | Nodes' CPU for a booking, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `544f7d61` | 29,619 | 105,191 of 9,749,036 | 44 | none, since over 1% were shed | 1.22 | 0.56 |

Every answer agreed with the stored data, all 1,500 replicas were compared, and no node restarted or reported damage. The CPU includes serving those followers.
