# The cut, and backups

## The problem

An export that was loaded into a new cluster had an order that disagreed with its invoice, and a replayed ID landed again. Two scans under light traffic gave about 30 false
mismatches between orders and invoices. Feeding a warehouse took one stream for each collection. All three need one thing: a prefix of the serial order that can be named.

## Options for the cut

| Option | Bookings pay | Stored | Verdict |
| --- | --- | --- | --- |
| An epoch for every transaction, raised through the collections as a Lamport clock | only those that begin during the switch wait | in BEGIN, every part, receipt, change and outcome | Designed and modelled first, and right. Not built: six stored forms and four messages change, and every commit carries the bytes whether or not anybody takes cuts |
| Pause commits and wait for all that are in flight | the slowest round in the cluster, for each cut | nothing | The cut would be one revision for each collection. But one slow collection makes every attempt time out |
| **Pause only the decisions, for one round trip** | one round trip, for each cut | nothing | Built |
| Close a set of transactions under their conflicts afterwards, from the histories | nothing | nothing | Wrong: checks leave no trace in a history, and real time is lost |

The first option makes epochs durable so that an attempt could be computed alike by any successor. But an election spoils the attempt in that design too, so nothing needs to
survive one. What is left is in the coordinator's memory: the transactions that it had decided at the pause.

## Wrong guesses on the way

- **"Decisions are always in serial order."** Not for a blind write that is staged behind a rival which was only told LAST: it can be decided first. Holding back the
  transactions that are staged behind deadlocks, since a decided one can wait for a held one. Waiting for every LAST to run out lets one long line for a key starve all cuts.
  So LAST is taken back, and carries an offer so that a late copy counts for nothing.
- **"A reader can work out deltas from the sums."** A snapshot can, but a restore streams, and does not know what a key held before the first add outside the cut. The history now stores each delta.
- **"A shard knows the highest revision of each collection."** Only for its own term. Hence `CutCalls` reads the revisions after it has seen the terms, and a node's first snapshot after an election takes two cuts.
- **Making changes last as long as the feed** would let a reader's first call override the operator's retention. The feed is shortened instead.

## The stream

The first design delivered transactions as they landed, with a later mark for each epoch, and had every client buffer them. Here a page gives exactly the next cut's transactions, so any reader that commits
at a mark has a consistent copy. That costs up to a second of delay. A collection's own stream is still immediate.

## The files

A file for each second would be 86,400 a day, so files are appended to, and the manifest lists their synced lengths. Each full backup has a folder that needs no other, so retention is `rm`.
A restore locks each group by itself rather than through the catalog, since a node with a stale catalog would let a submit through.
That alone was [not enough](bugs/restore-answers-before-it-ends.md), and it now does both.

## Figures

`tools/measure.sh --rate 30000 --ramp 8 --warmup 15 --seconds 25`, alternately without and with `BACKUP=1`, on a quiet 32-core machine. Each run measures 10 s, steal was at most 0.05 cores, and every answer was checked.

| Three runs each | No feed | `backup --follow` | Medians | Aim |
| --- | --- | --- | --- | --- |
| p50, ms | 19.3, 18.6, 17.7 | 20.7, 20.9, 21.0 | +12% | under 10%: missed |
| The nodes' CPU for a booking, µs | 460, 408, 395 | 465, 464, 468 | +14% | under 10%: missed |
| p99, ms | 35.3, 32.1, 28.4 | 36.3, 35.7, 44.5 | | 100 |
| The greatest age of the last cut that was backed up, s | | 2.1, 2.0, 1.8 | | 3 |

The rest are earlier, single runs on a busy shared host, with five nodes and the tool on the same cores, so they give only the size of things. The scripts are in `experiments/backup`.

| `speed.sh`: 463 MB, 100 collections, 200-byte values, 3 cores | Whole command | While data moved | The tool's memory |
| --- | --- | --- | --- |
| Full backup | 11.6 s, 40 MB/s | 70 to 90 MB/s | 678 MiB |
| Restore | 24.4 s, 19 MB/s | about 60 MB/s | 842 MiB |

The aim is 100 MB/s, and this misses it. Half of the restore went on making collections one by one, which it now does together. The first version of that made a resumed restore wait for ever, which `BackupSimulationTest` caught. 4 GB has not been tried.

| `cost.sh 6000`: 11 cores, under a profiler | The nodes' CPU for a booking | |
| --- | --- | --- |
| No feed, before and after the next row | 669 and 538 µs | |
| `backup --follow` | 743 µs | The last cut was 0.7 s old. A pause took 11 ms on average, and none of 24 was given up |
| A reader of the stream | 721 µs | It lagged by 5 to 6 s |

In the backup's profile, reading the store was 5.5% and the compiler 10%.

That run showed two faults. Neither remedy has been measured yet.

- **A full backup of 261 MB raised p99 to 5.4 s.** It kept twelve pages in flight whatever else happened. Now a node says when calls are queueing, and `CopyPace` backs off.
- **The reader did not keep up.** It asked for one page at a time, and each page cost a round and a save in every collection. Now a page that is already applied needs neither,
  a reader that is behind gets several cuts as one, and the Java client asks ahead.
