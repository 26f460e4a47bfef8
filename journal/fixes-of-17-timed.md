# What the fixes of version 17 cost

Several fixes touch a booking's path: the node folds a key's writes, a block counts its shards' rows, COMMITs are repeated without evidence, a waiting add keeps its room, and a save that displaces rows asks for disk room. They were timed together, and none alone.

Five nodes ran on one machine of 32 cores, with default settings and trained builds. `3d387ffe` and `4ff0ac3f` took turns, each run with a new trace. Every answer was checked, and was right.

```sh
tools/tidewell.py --rmw --rate 30000 --seconds 28 --seed $RANDOM > trace.jsonl
tools/measure.sh --trace trace.jsonl --warmup 16 --replicas-every 30
```

| Build | p50, ms | p99, ms | CPU for a booking, µs | Shed, of 840,000 | Steal over the run, % |
| --- | --- | --- | --- | --- | --- |
| `3d387ffe` | 6.3, 7.2, 5.5 | 52, 48, 18 | 349, 411, 344 | 0, 9, 0 | 0.0, 0.7, 0.1 |
| `4ff0ac3f` | 6.8, 6.2, 8.3 | 39, 13, 36 | 357, 352, 353 | **11, 35, 105** | 0.2, 0.3, 2.8 |

The waits and the CPU are within the old build's range, apart from the median of the run with steal. **The new build shed a few bookings in all three runs, and the old one in one.** The count includes the cold start, which has no ramp. Its cause was not looked for.
In the third new run 94,000 transactions took two rounds, against under 500 in the others. That run had the most steal, and nobody has checked whether the rule on lagging voters drained its convoy.

Nothing was timed on separate machines, in two rounds, or in an overload, where the repeated COMMITs would show.
