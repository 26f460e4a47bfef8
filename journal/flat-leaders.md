# A collection's leader in flat memory

**The problem.** A collection's leader, its proposals and the plumbing of its group cost 47 to 50 µs of a booking's 430, for four parts and two reads. The rules are cheap. The profile was flat, and nearly each line of it was the
first touch of an object: 3.2 µs to add four receipts to their maps, 2.5 to look five keys up in a `HashMap` that held every unsaved row, and 2.8 for a tick to visit those rows again only to drop them.

**The floor.** A load that misses the core's cache takes 140 ns here. A part must touch about 12 lines: its ticket's slot, its key's, the store's filter or the cached row, its own bytes again at the commit, the log's buffer and the row's.
With a microsecond of decoding and encoding that is 2.7 µs a part, and with the reads about 13 for a booking. That is an estimate.

## Method

- **Five nodes** and the benchmark on 11 cores of a busy machine, with fsync on: 9,000 bookings a second over 90 collections, `--beat 3`, and async-profiler for 12 s after 30. The compilers were still at work in every run.
- **[One loop's leaders alone](experiments/leader/LeaderCost.java),** in one thread, with a cold cache at each turn. It has no clock, budget or store, and includes about 2 µs of its own and of the replica's saves.
  Each figure is the median of five stretches of 90,000 bookings in one process. Where there are two, they are two processes.

## What each change gains

Each row adds one change to the row above.

| Change | Alone, µs | Allocated, B | Logged, B |
| --- | --- | --- | --- |
| Before | 29.1, 30.9 | 11,700 | 864 |
| Unsaved rows are records in one buffer, and go to the cache in a batch once saved. Receipts are appended, and indexed only for a repeat. A key is hashed once | 24.0, 22.0 | 9,200 | 864 |
| Parts, waiters and held answers are in arrays, or linked through themselves | 20.9 | 8,240 | 864 |
| Writers ask for the whole collection's lock only once somebody has checked it | 21.1 | 7,950 | 864 |
| A turn has no lists of reads, askers and charges, and a name with no note costs one load | 18.8 | 7,100 | 864 |
| A STAGE refers to the name in its key. The replica's apply changed at the same time | 18.3 | 7,150 | 762 |

Two changes show only on real nodes, in all of the loop's groups. Telling the budget once a turn (`LoopMemory`) took its share from 2.4 or 3.0 µs to 1.6, of which some is the gateways'. Holding the clock for a message or a pass took 2.7 or 3.0 to 2.1.

| On five nodes | PEND | Pass | COMMIT | Reads | Ticks | Rounds, watermarks | Plumbing | All | The rest of the loop |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 11.1 | 10.1 | 12.1 | 5.1 | 2.8 | 4.3 | 4.5 | 50.2 | 129 |
| Before, in the same sitting as the next | 11.5 | 8.4 | 11.6 | 5.2 | 2.6 | 4.0 | 3.8 | 47.1 | 137 |
| All but the last change | 6.5 | 5.3 | 7.7 | 5.1 | 2.3 | 3.1 | 3.9 | 34.1 | 145 |
| **On 32 cores at 40,000 a second,** before | 12.6 | 11.0 | 13.9 | 19.8 | 3.2 | 6.5 | 5.3 | 72.2 | 142 |
| The same, with all of those changes and those made elsewhere meanwhile | 7.7 | 7.0 | 10.4 | 19.6 | 2.6 | 4.9 | 4.9 | 57.0 | 143 |

The plumbing includes some of the coordinator's code, which the profiler cannot tell apart once it is inlined. The store's filter and RocksDB are 2.2 µs of those figures on 11 cores, and 18 on 32.
**The aim was under 30 µs, and it was missed.** Each row is one run. The two changes below came after them.

## New integers stay cached

On 32 cores, 0.35 reads of a booking's two missed the cache, and each took about 40 µs of the loop in RocksDB. A new row went to the cache's smaller log, which inserts overwrite in seconds at that rate. So a lane that had been
loaded, or a shipper's first balance, was gone before its second use. The small machine never showed it, since its log lasted as long as a run.

A new integer now goes straight to the larger log. It is usually a counter, and small. `WrittenRowsTest` shows that it survives a flood of inserts. **The gain is at most 14 µs, and was not measured.**
It costs a workload that inserts integers and never reads them: those now push out other rows, oldest first.

## A pace for commits, since removed

Each entry costs its leader and four followers more than a decision in it does, and at the usual beat most hold one or two. An earlier [pace for all rounds](link-batches.md) was deleted, because it made hot keys slow.
But a commit frees its keys when it is *decided*, so only its own caller waits for its round. A round that has nothing but commits and watermarks now starts no sooner than 4 ms after the last, unless anybody waits
for a key. Any new part or confirmed read takes it along at once. A loop that is busy for less than a tenth of its time keeps no pace, and from a quarter on all of it. The ledger's pace uses the same `RoundPacer`.

On 11 cores with `--beat 1`, for a booking:

| Version | Rate | Pace | Rounds | Wire, B | Loops, µs | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First | 6,000 | none | 6.76 | 7,656 | 340 | 8.5 | 66 |
| First | 6,000 | 4 ms | 5.29 | 7,176 | 331 | 10.1 | 31 |
| Present, with the ledger's pace | 6,000 | none | 6.85 | 7,747 | 335 | 8.5 | 47 |
| Present, with the ledger's pace | 6,000 | 4 ms | 6.39 | 7,028 | 359 | 8.2 | 20 |
| Present, with the ledger's pace | 8,000 | 4 ms | 4.52 | 6,604 | 258 | 17.6 | 84 |

The first version saved a fifth of the rounds, and cost about 1.5 ms. **The present one saved only 7%, and no CPU:** its loops took 7% more, in a run whose API threads, which it does not touch, took 11% more.
Those loops were probably too idle to keep the whole pace, and a reader's turn now starts the round. Both pairs sent 6 to 9% fewer bytes. It needs a comparison on 32 cores, and should go if that shows no gain.
The run that was to match the last row lost four cores to other machines, had a p99 of 1.1 s, and says nothing.
On 32 cores at 40,000 a second, alternately, the nodes took 355, 337 and 350 µs a booking with the pace (steal 4.5, 0.3, 4.1), and 331, 354 and 368 without (0.9, 4.9, 2.9). It saved about a sixth of the rounds, and **no CPU that those runs could show.** So it was removed. [The patch](experiments/speed/commit-pace.patch) puts it back.

The first version had a timer of its own in `ProposalBatcher`, and did not let a reader's turn start the round. The simulator has no beat and so no pace. `ProtocolFuzzTest` gives each node 0, 4 or 8 ms.

## What it costs elsewhere

With 20,000 rows of 200 bytes and their receipts in one collection, in a test's rig:

| | Before | After |
| --- | --- | --- |
| Heap for an unsaved write, the replica's share included | 953 B | 803 B |
| A new leader's start | 1.9 to 6.3 ms | 1.7 to 3.0 ms |
| The first repeated request after that, which builds the index | 0.1 to 0.2 ms | 0.4 to 1.0 ms |
| A read of a key that is not cached | 1.5 to 2.5 µs | 1.2 to 2.9 µs |

- A part that wants a key absent does not search the cache of rows, since the store's filter rules a new key out in one load. If the key does exist, that costs a lookup in the store.
- A row of about 480 bytes or more, a delete, and a key with a line of parts or a provisional revision stay objects until they are saved, as all did before.
- A reader that was shown a write after its commit was decided, and whose turn then ran out, now finds that provisional revision stale at once. It used to last until the save. That costs it an attempt.
- `HashMap` turns a long chain into a tree, and `HashChains` does not. So keys and names are hashed with a seed that no client knows.
- A restart is unchanged. Nothing here is stored but the shorter STAGE.

## What failed, or was not built

- **The lock of the whole collection gained nothing that could be measured,** only 300 bytes. The guess was 1.5 µs, since it was nearly half of all lock requests. But that lock is always in the cache, and each request lay beside its part. It is kept for the bytes, and
  because a burst of writers no longer counts twice against a pass's 4,000 keys.
- **Parts and locks in arrays, behind integer handles,** were not built. The objects of one part are allocated together, so they already lie side by side, and handles would touch the same lines. What cost was the objects that lived long and the containers between them.
  Every rule would have had to be rewritten for the rest.
- **Unsaved rows inside the cache of rows** would save one index. But its rings overwrite, so each eviction would have to prove that its row is saved, which is a load of its own.
- **A small filter before the index of unsaved rows:** the first touch of a line in a turn misses whatever the size of the table.
- **Packing a hexadecimal name in the log** would save 19 bytes a booking, and five replicas would unpack it.
- **The first version of the benchmark** gave a part another age than its reader's. So every turn left a note for a retry, which was a sixth of its time, and is rare on real nodes.

## What is left

About 50 small objects stand for one leader, and a turn touches most of them for two or three messages. Fewer and fuller rounds help more than any further layout. Merging the classes would save perhaps 5 µs, and the rules would no longer read apart.

## Tests

`WrittenRowsTest` checks random writes and reads against a map, with slow and fast saves. `FirstRivalTest` has the first request that needs skipped work. Ten mistakes are planted as `leader-*`, and each is caught.
The first run missed one, a RECHECK that is the first to look at the whole collection, which has a test now.
