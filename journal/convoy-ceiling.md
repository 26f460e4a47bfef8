# The ceiling of a convoy

Convoys gave a p50 of 4.7 ms at 30,000 bookings a second. But they [stopped near 40,000](credits-and-convoys-timed.md), and with four streams they collapsed at 60,000, which two rounds carried. Nobody had looked at the threads.

All runs have five nodes and the generator on one 32-core EPYC, and every answer was right. They come from `tools/busy_threads.py`. **Each figure is one run** unless it says otherwise, and sittings differ by about a tenth.
Waits are p50/p99 in ms, CPU is in µs a booking, and steal is in cores. Ramps, and rates over 60,000, have their data in memory.

## Three walls, and one collapse

| Build | Where a ramp stopped | What was full | Steal |
| --- | --- | --- | --- |
| As it was | 38,000, and then 30,000 to 35,000 | The client's one thread, at 79% and 29 µs a booking. The leader's loops were 70% busy, and no call waited for credits | 0.2 |
| `--streams 4` | **Collapsed** to 16,000 at about 40,000 | Nothing. 1% were fused: the planner had spread the cell | Up to 4.9 |
| That, `--loops 8` | 71,000 at 12/92, and then the same collapse, to 22,000 | The same | 0.2 |
| The client opens streams; never spread | 60,000 | Four loops, at 95% | 1.5 to 5.8 |
| That, eight loops | 97,000 at 16/101. In other runs 85,000, and 68,000 under a steal of 2.4 | The three loops that have a hot collection | 0.1 to 1.7 |
| Sixteen loops, and all the changes below | 99,000 at 13/65, and it then carries 93,000 to 107,000 | The machine: leader 12 cores, followers 7, generator 5 to 6, and the kernel | 0.1 |
| Two rounds, for comparison | 49,000 at 35/78, and it then carries 56,000 to 73,000 | | 1.4 to 3.5 |

**The collapse was the planner's.** It took a loop that was 90% busy for a full one. But a free loop fills its time with short turns: four loops were 75% busy at 27,000 a second, and carried 60,000.
So the cell was spread at two thirds of what its leader could do, into four nodes that had never run a leader's code. Their loops took 200 µs a booking, and their compilers 77.

## What each change gained

| Change | By itself |
| --- | --- |
| The Java client opens a further stream for each 50,000 calls a second to one node, up to five (`ExtraStreams`) | Together with the next row, the ceiling went from 38,000 to 60,000. Neither gains anything alone |
| A leader is full by the length of its turns, must be so for 5 s, and is spread only over several machines | No collapse. Past its ceiling it stays gathered and sheds |
| Eight loops, and then sixteen, where a leader has 32 cores | 60,000 to between 85,000 and 97,000. At a steady 100,000, eight carried 85,000, and sixteen all of it at 15/44 |
| Loops share as few threads as they do not queue for (`FreeWorkers`) | At 5,000 a second on eight Xeon cores: p50 3.5 on eight threads and 2.7 on one, and 310 µs in the loops against 163 |
| A free loop is woken for timers once a millisecond, and its turn starts no cycle | At 5,000 a second the sockets' thread went from 90% of a core to 65%. With the row above, p50 went from 3.0 to 2.5, and the leader from 4.3 cores to 2.8. Not timed alone |
| A connection goes to the API thread that has the fewest (`ApiThreads`) | The five threads were 70, 46, 44 and 43% busy and one idle, and once one was at 92%. With nine threads they are now 42 to 44%. With five, two streams still share one at times |
| A leader drops from its heap the entries that every member has | Young pauses of 19 to 25 ms became 11 to 25, at the median of a run. That is within the noise of these runs, which end while buffers are still growing |
| The door is visited once for a slice of calls and once for a turn's answers (`DoorExit`) | From about 5% of the loops' samples to 1.2%, on Xeon cores |
| A fused part makes no note of its reader | Every booking put a note and removed it: 2 to 4% of the loops' samples there |

Two rounds at 60,000 had 34/58 on four loops and 32/54 on eight, for 226 and 241 µs.

## Where the time goes

At 100,000 a second on sixteen loops, with 15/44 and no steal:

| | Loops | API | Store | Sockets | Log | Compilers and collector | All |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The leader, µs | 87 | 22 | 13 | 5 | 2 | 1 | 130 |
| Four followers, µs | 1 | 0 | 39 | 23, their loops' work included | 8 | 3 | 74 |
| The limit for the leader, µs | 28 | 15 | 8 | 4 | 2 | 1 | 58 |

The limit for the loops is what the [prototype](convoys.md) took on one thread, where nothing crosses between cores and nothing is woken. The others are the least that any run here has shown, when its batches were largest.
So the leader is at 2.2 times its limit. With the followers at their least of 60 and the generator's 40, 32 cores would carry 200,000 a second, which is twice what they do.

**The same work costs more on more threads:** 48 µs on two, 65 to 76 on four, and 70 to 100 on eight or sixteen. A booking passes between loops about ten times, and on this processor a cache line that another core wrote is about as far away as memory.
These machines show no hardware counters, so that cause is inferred. A profile at 80,000 a second is flat:

| Share of the loops | For |
| --- | --- |
| 15% | Checking parts: decoding them, finding their keys, and judging |
| 15% | Committing them, and the ledger's row |
| 10% | The two reads, with their turns |
| 6% | The shard taking a submit in |
| 15% | The gateway, open requests, the door and answers |
| 17% | Raft, the log and frames, at 2.4 entries a booking |
| 10% | Settling, applying, and moving saved rows to the cache |
| 9%, partly within the rows above | Waking threads, and sleeping |

No method has over 2%. **The slowest 1%** mostly met a young collection of the leader: in the runs at 60,000, seconds alternate between a p99 of about 20 and one of 30 to 40, and it has a pause about every other second. That was not traced call by call.

## Spreading

When a leader on a machine of its own is really full, its cell is spread. In the simulator, which has no cold code, the longest booking then waits 71 ms. On real processes it is the compilers that make the dip.

| Two loops, 45,000 a second offered, spreading forced | Before | Next 2 s | Next 2 s | Then |
| --- | --- | --- | --- | --- |
| Carried | 39,000 to 42,000 | **25,000** | 42,000 | 50,000 to 55,000, until the backlog had gone |
| With eight compiler threads for three | 41,000 | **19,000** | 36,000 | 43,000 to 51,000 |

That was before nodes compiled their trained methods as they start. **So a spread is not free of a dip.** It is now paid only by a cell that has been overloaded for six seconds.
On one machine it is never paid, since two rounds carry less there than a convoy does.

Spreading a few groups at a time would not help. A booking touches five or six groups, so moving a tenth of them sends nearly half of the bookings through two rounds, which cost the leader more than it has shed. That is arithmetic, and was not run.

## What failed, and wrong guesses

- **The pool of credits was not the limit.** No call waited for it until the loops or the client were full.
- **A least gap between a loop's turns.** With 0.4 ms the loops were 10 points less busy at 60,000 and p50 rose from 6 to 9. With 0.8 ms it was 11. The ceiling stayed at 90,000. Sharing threads saves the same CPU with no idle wait.
- **More shards, to even out the loops.** Twenty shards on eight loops looked like the cause of the uneven loops. But three loops stood out, not four, and also among sixteen: they have the hot collections. Not run.
- **More threads for the collector.** Sixteen for six took the median pause from 23 ms to 16, but a node that has its own machine has them already. Not taken.

- **The comparison in turns was lost.** Three runs each of this build and of 0.3.0 were made, but a wrong filter kept only their first seven seconds, so no figure here has been repeated. In those seconds of the ramp, three of 42 had a p50 of 11 to 18, against 3 to 9 in the others. That may be `FreeWorkers` adding threads late, or the compilers.
  The two runs on sixteen loops let turns wait 0.2 ms (100,000) and 0.4 ms (60,000) before adding threads, and the default is 0.3. Two rounds on sixteen loops have no figure beyond that ramp, in which they matched 0.3.0.

## What stands in the way

- **150 µs a booking is missed: it takes 204.** Followers that take blocks whole would save at most 20, by the prototype, and the rest is the leader's crossings. Neither opaque blocks nor followers in bulk were built.
- **Beyond 100,000 this machine is full,** with the generator on it. To go on, a booking must cross between cores less. Its parts fall on unrelated loops, so that takes one thread that decides and others that only prepare, which is a new design.
- **An overload feeds itself a little.** A leader that falls behind carries a tenth to a quarter less until the backlog has gone. Why was not found.
- **5,000 a second has a p50 of 2.5, where the aim is 2.3.** Each booking then has five entries to itself, and the leader's sockets and API take 235 µs for it.
- **More loops divide the leader's cache of rows more finely.** One very hot collection has a sixteenth of it, where it had a quarter. That was not measured.
