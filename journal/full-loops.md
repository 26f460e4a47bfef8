# Room on full loops

**The problem.** When a zone is lost, three machines lead everything. On slow ones each loop then runs or waits for a core nine tenths of the time, while one or two cores are idle. So the loops set the ceiling, and not the machine.

**The result.** The profile is flat, and no trim of the two rounds gained more than the noise. What gained was moving work from the loops to the idle cores. **A calm cluster's CPU for a booking is as it was.**

Local runs have five nodes and the benchmark on nine cores of a shared EPYC machine, with `tidewell-rmw` unless they say otherwise. Steal was 0.0 cores in all, but other programs took up to four of the nine in the later ones.
"Full" means that two nodes are stopped, and the other three have one loop each that is never idle. Figures are µs of CPU for a booking, over all nodes.

## What a booking costs

| | Loops and network | API | Log | Store | All | Rounds | Frames |
| --- | --- | --- | --- | --- | --- | --- | --- |
| An earlier prototype of the data path alone, on flat arrays, at 120,000 a second on Xeons | | | | | 47 | | |
| Full, at 24,000 a second, uniform | 107 | | | | 174 | 3.5 | 0.14 |
| Three nodes of four loops, at 22,000 | 153 | 25 | 16 | 21 | 218 | 5.7 | 1.1 |
| Five nodes at 15,000, with `--beat 2` | 203 | 68 | 40 | 31 | 347 | 5.8 | 3.3 |
| Five nodes at 14,000, with the usual beat | 264 | | | | 428 | 6.8 | 7.6 |
| Five machines at 30,000 | 170 | 62 | 18 | 43 | 303 | | 10.4 |

**Much of a calm cluster's cost is paid for each turn, and not for each booking.** It shrinks by itself as the turns grow longer, so the CPU of a calm cluster says little about its ceiling. With this design the least is about the second row.

Of a survivor's loops on separate machines, the collections' leaders took a third, the coordinators an eighth, and the gateways a tenth. Applying took another tenth, and so did Raft's appends, answers and ticks together. No method had over 4%.

Samples of single instructions show loads that miss the cache. The 30 hottest instructions had 22% of the samples, and the thousand hottest 65%. On these virtual machines a thread loses its caches when it sleeps:

| Since it last loaded 2,000 or 3,000 scattered lines, the thread has | A dependent load, ns |
| --- | --- |
| spun for 1 ms; written 2 MB meanwhile | 12; 15 |
| slept for 0.1 ms; 1 ms; 4 ms | 33; 67; 232 |

So allocating less would hardly keep more in the cache, which fits [the earlier trials](booking-cost.md). The collector paused each machine's node for 6 to 9 ms at 30,000 a second, and 14 on an overloaded survivor.

## What gained

**Searches of the store.** A new leader's row cache is empty, and a search of RocksDB costs its loop 30 to 45 µs. A turn now does two searches itself, and gives the rest to the store's threads in batches.
A loop with time to spare has short turns, so it seldom reaches that count, and its reads wait for no other thread. The variants were switched about every second within one run.

| Full | All on the loop | **Two in a turn** | None on the loop |
| --- | --- | --- | --- |
| Uniform, with 0.28 cold rows a booking: committed a second | 22,400 | 24,100 | 24,200 |
| The loops' µs; the nodes' | 116; 174 | 107; 174 | 107; 181 |
| `shippers`, with 1.2 cold rows: committed a second | 8,900 | 10,300 | |
| The loops' µs; the nodes' | 252; 402 | 217; 381 | |

With 0.08 cold rows no gain could be told from the noise. Five calm nodes took 264 µs in their loops either way. The runs with stopped nodes were ended without the check of their answers, and the calm ones passed it.

**Entries for a returning node.** The log's threads decode them, and the loop then went over them twice, to collect them and to add up their sizes. Each was a cache miss. Those passes took 5% of a survivor's loops in one profile, and 0.3% in the next, once they had moved to the log's threads. The ceiling was not timed.

## Six loops on eight cores

The question for five machines of 8 cores was whether more loops give three survivors room, and what that costs when all is well. Two nodes were cut off for 20 s. Each row is one run, each pair is on the same machines, and steal was under 0.02 cores. Waits are in ms.

| Offered a second | Loops | Calm p50 | p50 with three left, once settled | Shed |
| --- | --- | --- | --- | --- |
| 52,000 | Four, pinned | 28 to 37 | 64 to 96 | 127,140 |
| | Six, not pinned | 28 to 39 | 30 to 48 | 2,586 |
| 36,000, with a slow survivor | Four, pinned | 22 to 26 | 170 to 400 | 44,774 |
| | Six, not pinned | 23 to 38 | 32 to 76 | 694 |
| 30,000, on a later build | Four, pinned | 24 to 28 | 26 to 34 | 141 |
| | [Six, pinned, with the other threads free](experiments/full-loops/six-pinned-loops.patch) | 27 to 32 | 26 to 39 | 1,254 |

We first guessed that the gain came from not pinning, which lets the other threads use the loops' idle time. Four loops with `--share-cores` shed more than pinned ones, so it is the count.
We then guessed that pinning six would remove their calm price. It did not.

**Four stay.** Six carry more once three machines are past their ceiling. But at the stated peak four carry the cut, and six add about 4 ms to every calm booking.

## What did not

| Idea | Result |
| --- | --- |
| One message to each leading node, and not to each collection | Not built. A turn's messages to a node already share a frame, and each must still reach its own loop and its own log. Four parts meet 2.4 other nodes where they send 3.2 messages, and all encoding and decoding is about 5% of the loops. So it would save about 1%, for a new wire format |
| [A leader watches for its own sync only when a commit waits for it](experiments/full-loops/own-sync-watched-late.patch) | The profile promised 2%. Full loops took 106.8 against 107.5, and calm ones 263.7 against 264.9. Probably the next to touch those objects takes the same misses |
| [Leaders' routes in a flat array, a third of the leaders' saves, and a quarter of their ticks](experiments/full-loops/switching-trims.patch) | All three together took 0.96 ± 0.05 of the loops' time, on a noisy machine. They were not taken, since the last two cost memory and delay |
| Reading the log past the page cache for a returning node | Not built. The survivors' readers take up to a core for about 6 s, mostly in the kernel, and then a third of one. They are not on the loops |

## What the path had gained in cost

In two rounds, with the same settings and one run each:

| | CPU, µs | Messages between roles | Raft batches | Allocated, KB |
| --- | --- | --- | --- | --- |
| `df18e467` | 434 | 13.0 | 7.7 | 58 |
| `a9e2ad10` | 347 | 13.0 | 6.6 | 69 |

**So the path has become cheaper here, and sends the same messages.** Of the 11 KB more, 4.8 are [the copy of each frame to the heap](booking-cost.md), and 4.7 are on the API's threads, where [the nodes now run `transact`](transact-on-the-gateway.md). `3d387ffe` itself was not profiled.

**The repeated COMMITs cost nothing that can be counted.** In ten runs on separate machines, eight of them overloaded, the nodes sent at most 1.001 later steps for each PEND.

**[The few bookings that a cold start shed](fixes-of-17-timed.md) are still unexplained.** Two cold starts with convoys on nine cores shed none at 7,000 a second, and 18,000 at twice that, once waits had reached 7 s. Neither had a saturated key, which was our guess.
