# Attacking stored values, moving loops and pinned cores

A reader who wrote none of them read these changes against the promises: [values that are stored once](values-once.md), [loops that share a thread](light-load.md),
[pinned loops](pinned-loops.md), the log's smaller index, the note that a process erases when it gives up its run, and racing `init`s.
Nothing gave a wrong answer, lost a value or stopped a node. Two defects cost time, and both are mended.

## What was found

| Defect | Evidence | Fix | Test |
| --- | --- | --- | --- |
| **Two loops that kept waking each other on the shared thread starved its sockets.** Netty runs plain tasks for up to a second on end. A loop gave way only if it had work left, and neither had. The light spell need not end either, since no turn waits. | A script with a real socket beside such a pair, for 6 s: 32 reads, of which the slowest six took 984 to 1,002 ms. That is most of an election timeout. Afterwards 755 reads, and 40 ms at worst, on a crowded machine. No traffic is known that keeps such a pair going. | A loop that is woken on the thread that it borrows takes its turn after the next look at the sockets. The cost was not measured. | `loopsThatWakeEachOtherOnTheThreadOfTheSocketsDoNotStarveThose` |
| **A node that restarted itself could keep one core for the rest of its life.** The restarting thread took all the cores, and the pinning thread could move it back before the `exec`. The new process then took that one core for the operator's choice. | Script. In a real node the gap is some milliseconds, and threads are placed once a second. | No thread is moved between those two steps. | `RestartTest` |

## What held

All of this ran on five real nodes on one machine, with three loops each unless it says otherwise. A `kill -9` there keeps unsynced writes, so only the simulator tested `fsync`.

- **Values and the history.** Ten clients put, overwrote, deleted and created again keys in five collections. Values had 1 to 140,000 bytes, many of them at the edges of 48 and 512.
  IDs were of every packed form and of none, and some were part of their keys. Meanwhile nodes were killed, one, two or all at once, disks were emptied, and table and blob files were damaged.
  - With everything kept: 18,199 commits and 9 faults. Every replica's changes from revision 0, and those read during the faults, matched what the clients had sent: 297,779 comparisons.
  - With changes kept for 8 s: 13,387 commits, 7 faults and 60,260 comparisons.
  - After each run all five nodes were killed, and each one's `export` matched in every key, revision and writer.
- `set-aside` showed the same 160 changes as the cluster, with values that were left out, displaced and deleted.
- **One small transaction that displaces much.** With heaps of 256 MiB and two loops, one delete displaced 520 values of a megabyte. Another displaced 640 in four collections, beside 16 writers of such values.
  No node stopped. Beside those writers, the next small write took 5.6 s in one run and 3.1 s in another.
- **Loops.** 295,395 tasks and timers were each awaited before the next, so that nothing could hide a lost wake-up, while three loops changed threads 346 times. None was lost or ran beside another.
  By reading, no task blocks on another loop or on a socket, and nothing on a loop is kept for each thread but scratch buffers.
- **The log's index,** by reading. It counts only an unbroken run of durable blocks from its origin, so it can never count more than it did. It relies on a loop's blocks becoming durable in order, as they do.
  A follower drops only what it has applied, and its committed index moves with that.
- **The erased note,** by reading. Only the first loop gives up or vouches for a run, and the log's writer reads the run under the same lock, so nothing writes the old note again.
- **Racing `init`s.** Four at once, with the nodes in different orders and under different names, and with and without one `--cluster-id`: in five tries of five, one formed the cluster and all succeeded.
  The node that is asked first answers only once it has started, so its crash cannot give a rival a second chance.
- With the mends, 400 new seeds from 970200000 kept every promise. So did the audit, in 154,358 calls while nodes were killed, paused and emptied nine times.
- The check of values and the audit were repeated at `ce62c30`. The first made 340,072 comparisons of 22,730 commits under 10 faults, and the audit judged 144,305 calls under 11. Both passed.

## What was left

These cost speed or need more than is promised.

- Java counts the cores of the calling thread, so a node that is started without its launcher may size its store's threads after it has been pinned. The launcher fixes that count with a flag.
- A node with `--share-cores` does not show itself to its neighbours. Nor does one that runs as another user, and so cannot write their file. A neighbour may then pin its loops.
- The network's loop can run two tasks of one other loop out of order, when that loop moves between them. Frames wait in a queue of their own, so only an injected delay can show it.
