# A follower's tail

## The problem

A booking makes three to six log entries, and four followers take each as a row of a batch. In a profile at 10,000 bookings a second, taking rows cost 34.5 of the loops' 179 µs
a booking. Only 16 of those were the state machines'. The rest was spread over some twenty objects for each row: the member, its fences, MicroRaft's state and log, an entry object, the index and its queue of blocks.
A node follows hundreds of groups, so these are seldom in the cache, and three of the writes stored a young reference in an old object, which G1 pays for with a fence.

## The options

| Option | Verdict |
| --- | --- |
| Flatten the index, and still tell MicroRaft of each row | Not built. It leaves the entry object, MicroRaft's ring and the checks, which were two thirds of the overhead |
| One tail for each group, applied at every tick | Not built. It is simpler, but all groups would apply in the same turn: about 1.5 ms at 40,000 a second, by estimate |
| A throwaway tail that is closed by hand wherever a message arrives | Gained 21 µs, and missed new fences, a new run and a retirement |
| **A tail inside the member's log, open for one tick** | Chosen |

`LogTail` takes a row by touching itself and the end of one array. Three things make that safe without a list of callers to remember:

- **`MemberLog` owns it.** Every answer about the log first indexes the tail, and every other write closes it. A new term, a vote and new fences are all such writes.
- **MicroRaft gets the tail before it gets anything else,** in the adapter's two ways in.
- **The admission lasts for one tick.** The first row of each tick is checked in full. So the election timer and the check for a backlog work as before, and a missed closing could last 50 ms at most.

Committed entries go from the tail straight to the state machine, at 32 KiB, and MicroRaft is told only that its log starts later.

## What it gained

Five nodes and the benchmark on 32 cores (AMD EPYC), at 40,000 bookings a second over 400 collections, alternately. µs of CPU for a booking, without the compilers.
The same runs had [direct writes](direct-log.md), which change only the log's threads.

| | All threads | Loops | p50 in ms | p99 | Steal in cores |
| --- | --- | --- | --- | --- | --- |
| Before | 483, 488, 491 | 272, 296, 298 | 45, 32, 29 | 90, 174, 256 | 0.8, 0.1, 0.0 |
| After | 454, 458, 463 | 261, 264, 266 | 28, 25, 25 | 66, 149, 150 | 0.1, 0.0, 0.0 |

So the loops save about 32 µs on a quiet host. The API's threads took 4 back, since quicker loops make smaller batches.

## What it costs

- A busy group's tail holds up to 32 KiB, or less when the loop's share of the heap is small. A quiet group's holds nothing.
- A takeover first applies that much: about a tenth of a millisecond a group, by estimate.
- A new leader no longer has the last tick's committed entries on its heap. A follower that lacks one of those is fed from the shared log.
- With only 16 entries on the heap, as in `OutrunCopyTest`, a follower that is being fed lags by 20 to 86 entries, where it was 2 to 22.

## What we got wrong

- **Two objects a row are still 430 ns.** We expected 150. The array's end and the log's block are written cold, and the index costs another 3 µs a booking when the tick reads the tail back.
- **The first tests of the open tail passed with the bug planted.** A tick fell between their rows and closed the tail. They now run at five points of a tick.
- The planted bug `fast-path-gap-is-ignored` was caught by no scripted test of the fast path. It has one now.

## What is left

At 40,000 a second, replication itself still takes about 68 of the loops' 200 µs: rows 17, acknowledgements 9, appending 8, the leader's own sync 6, ticks 6, sending 7, [picking messages out of frames](frame-dispatch.md) 8, and sleeping and waking 8.
Flat acknowledgements, where only the one that makes a majority touches MicroRaft, might save 4. Applying the leader's entries in batches too might save 5.
