# The baseline

Later versions are measured against commit `c18b772` (`c18b77253ea7`), tagged `baseline`. It is the first whole
Landfall, with the tests of issue 2 and no speed work.

```sh
tools/measure.sh --rate 5000 --seconds 70 --warmup 10
```

Five nodes and the benchmark on one 32-core virtual machine (AMD EPYC, one ext4 disk), fsync on, a fresh cluster for
each run. Every booking committed, and every answer agreed with the stored data.

| Run | Committed a second | p50 ms | p99 ms | p99.9 ms | Server CPU ms a booking |
| --- | --- | --- | --- | --- | --- |
| 1, with the host busy | 4,979 | 24.1 | 72.6 | 98.8 | 3.17 |
| 2 | 5,004 | 12.5 | 37.6 | 50.6 | 3.53 |
| 3 | 5,007 | 10.8 | 39.1 | 57.8 | 3.45 |

At 30,000 a second, an earlier commit of the same design (`2386277`) collapsed: it committed 8,653, 8,787 and 12,257 a
second, half of the bookings starved, a node died in one run, and 1, 0 and 6 bookings were partial. All were reported
truly. See [overload.md](overload.md).
