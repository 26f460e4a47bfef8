# The memory budget

## The problem

375 KB from a token that could read nothing killed three nodes with 4 GiB heaps. So did one legal read, one legal delete
and a 100 MB import, because a resend killed each new leader in turn. There were nine limits, on sessions, shards, collections
and queues. Each counted encoded bytes or items, for one session or one group, so none bounded the node.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| What to bound | A limit for each hole | That is what failed. Limits for each group add up to no limit |
| | The heap's occupancy after a collection | Not built. It is known too late, and does not say whose the memory is |
| | **Charges by estimated heap, before allocating** | Chosen. Counting a request's fields takes one pass and no allocation |
| How to share | A quota for each token | Not built. It must be configured, and wastes what idle tokens leave |
| | Waiting for memory in a fair queue | Not built. What waits holds memory too, and two collections could wait for each other |
| | **Hold no more than you leave free** | Chosen. It is the dynamic threshold of shared-memory switches (Choudhury and Hahne, 1998), and one comparison |
| Rows of unknown size | Charge after loading | Too late for 700 keys of a megabyte |
| | **Load only a row's first 512 bytes** | Chosen. A check needs only the revision, and a read fetches the rest under the answer's limit |
| Imports | Credits from the collection before BEGIN | Not built. It would hold at any cluster size, but adds a round trip and leases |
| | **A small window for each tenant at each node** | Chosen. A transaction waits before its timeout starts. An importer that calls hundreds of nodes at once can still time out |
| Long reads | Shorter pages | Not built. It changes what a scan returns |
| | **Try as short, start again as long** | Chosen. It wastes at most 6 MiB of reading, and a read stops at its next row once its caller has gone |

## Wrong guesses

- **Armeria's `mapData` sees a body as it arrives.** Under `aggregate` it runs after the whole body has been gathered, so stalled
  uploads still killed a node. `BodyCollector` subscribes instead.
- **A fair share of a large heap is harmless.** With 4 GiB heaps the hostile client held hundreds of megabytes of small objects,
  and young collections took up to 1.3 s. With 1.5 GiB they took up to 121 ms. A tenant now gets 64 MiB for each use at most.
- **One gate for each gateway is enough.** The gate closes when the median commit is slow. A client that queued thousands of
  transactions on one key made it slow, and honest bookings were shed. Each tenant now has its own.
- **Refusing is cheap.** A flood drew 17 to 32 million refusals in 45 s. A session now waits 50 ms after them.
- **Any small call means that bulk work must give way.** A reader of large pages then gave way to its own requests.
- **Buffers take what they hold.** Direct memory reached 300 MiB on 512 MiB heaps, and Netty's default allocator asks for
  8 MiB at a time. The API now uses a pooled one with chunks of 1 MiB. The effect of that alone was not measured.

## Results

### Survival

These ran on a 32-core machine with a load average of 50 to 150 from other work, so their times say little.

| Run | Result |
| --- | --- |
| `landfall torture --scenario hostile-clients --seconds 600 --rate 200 --seed 1`, with `-Xmx512m` | Every promise kept. 81,281 honest commits, 10,115 health checks all answered, 43.8 million refusals |
| The same with the default heap of 4 GiB | Every promise kept. 81,118 commits, 9,235 health checks, 42.6 million refusals |
| The same for 120 s with `-Xmx256m` | Every promise kept |
| 600 transactions of 10,000 keys, handed at once to the asynchronous Java client, on 1 GiB heaps without the optimising compiler | All committed in 56 s, with the default timeout and deadline |
| The same from 600 HTTP threads that send again after a 429 | All committed in 43 s, after 814 refusals |

### The headline

`tools/measure.sh --rate 30000`, alternately, on one AMD EPYC machine of 32 cores whose host was shared. The first pair has
`--seconds 40 --warmup 20`, and its later commit also has the serializability rule and names' fates. The second has
`--seconds 35 --warmup 20`, and differs only by the budget.

| Code | p50, ms | p99, ms | CPU for a booking, ms | Starved or shed, of over a million |
| --- | --- | --- | --- | --- |
| `5963baa` | 40, 28, 30 | 116, 61, 63 | 0.664, 0.659, 0.660 | 669, 0, 0 |
| With the budget | 31, 40, 33 | 78, 106, 79 | 0.662, 0.688, 0.686 | 0, 89, 111 |
| `9002162`, just before the budget | 36, 32, 28 | 81, 74, 59 | 0.658, 0.646, 0.640 | 0, 0, 0 |
| With the budget | 31, 32, 33 | 71, 71, 76 | 0.661, 0.673, 0.664 | 14, 9, 0 |

The budget costs about 3% of a booking's CPU. The ranges of p99 overlap. A few bookings starve in four runs of six, and why is
not known. A whole run takes 20 s longer, in loading or in the check afterwards, both of which use large calls.

### Beside a hostile client: the target is missed

`tools/measure.sh --rate 10000 --seconds 45 --warmup 15 --hostile`, on the same machine. The target is a p99 under 100 ms.

| Code | Shed or starved, of 450,000 | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Shares by heap alone (default heap; 1.5 GiB; ZGC) | 269,619; 133,663; 285,594 | never; 254; never | never |
| 64 MiB for a tenant, paced bulk work (default; a smaller young generation) | 35,776; 39,138 | 254; 193 | never |
| A gate for each tenant | 0, 0, 0 | 67, 62, 102 | **3,160, 1,789, 6,283** |

The long waits come in the first seconds of each new abuse, and while all run together.

### Why it is missed

There are at least three causes. None is mended in the code. A patch mends the first, with tests, but **the whole run's p99 is no
better for it** alone. To go on from it, at `c723ed4`: `git apply journal/experiments/hostile-client/threads-by-address.patch`.

The diagnosis used four runs at 3,000 a second on a machine with a load average of 50 to 65, so its times are inflated. It had JFR,
`-Xlog:gc*,gc+phases=debug`, and a temporary thread that gave each loop and API thread an empty task every 15 ms and took its stack
while that task waited. The timings are from the command above, three runs of each, alternately, on an otherwise idle 32-core virtual
machine. Its host was shared. A star marks a run whose CPUs waited over 90 s in all for the host's.

| Code | Shed or starved | p50, ms | p99, ms |
| --- | --- | --- | --- |
| `4600709` | 63,768\*; 2,202\*; 0 | 332, 87, 67 | never; 3,430; 1,669 |
| Threads by address, and `-Xms` equal to `-Xmx` | 1,992\*; 8; 785 | 132, 84, 75 | 6,930; 2,155; 3,500 |
| Experiment: shared threads, that `-Xms`, and a gate that never closes | 0; 0; 0 | 114, 96, 88 | 1,722; 1,098; 1,311 |
| The same with threads by address | 0; 0\*; 0 | 85, 150, 76 | 1,042; 1,945; 686 |

The first two rows alternated with each other, and so did the last two. The patch has only the threads. They were not timed without
the larger `-Xms`.

1. **Armeria's own work held the API's threads.** Pipelined HTTP/1 requests, thousands of new HTTP/2 streams and their teardown,
   and bodies in chunks of one byte kept a thread for up to 540 ms, all before any turn. The patch keeps addresses on
   four pools of threads, so a flood would still delay a quarter of many addresses, and all who come through its proxy.
   In the diagnosis, the honest client's threads then stalled for over 50 ms twice under load, and the
   hostile client's 118 times. In the first two seconds of the pipelines, a second's worst p99 fell from 1,019 ms or more to 346 to
   843 ms, in six runs of each. Pools go by address and not by token, since a connection gets its thread before it has said anything.
2. **The honest tenant's own gate turns a delay into a backlog.** With the gate kept open, nothing was shed or starved in six runs,
   against five runs of six, and the median p99 fell from about 3.5 s to 1.2 s. The two sets ran ten minutes apart, and the host was
   busier for the first. By the code, one median over 120 ms cuts the limit, although another tenant caused it. The refusals then
   shrink the client's `Window`, which serves its newest first, so the oldest wait for seconds. A gate that never closes is no
   answer to real overload. Try one that closes only after a second of slowness, as CoDel does, and measure overload again.
3. **Collections stop every tenant.** Five nodes made 200 to 260 young collections in a run, of 29 to 50 ms at the median and 9 to 19 s
   in all, and most bookings need several nodes. In the diagnosis the hostile client's reads and their JSON allocated over 70 GB in
   42 s: 49 GB on the store's read threads, which nothing paces, and 23 GB in `Json.print`, which prints, parses and prints again.
   A page is read and decoded before anyone asks whether there is room for it. Charge reads by bytes a second while the node is
   busy, and refuse them before they start.

Even without the first two, p99 is 0.7 to 1.9 s and p50 over 75 ms, so more remains. These were seen but not pursued:

- The loops stall for 50 to 110 ms, in no one place: refusing small reads one by one, `Responses.changes` for large pages, admission
  on the hot key. With its own threads a greedy session is no longer slowed by an honest one beside it, so the loops may get more of this.
- A round takes 7 to 16 ms on average. The log's fsync is shared with the large values, and was not measured apart.
- Not checked: `FairScheduler` slows the tenant with the longest queue, which after a pause may be the honest one.
- Seven of the 19 abuses first run after the warm-up of 15 s, so some of their cost may be code that is not yet compiled.

Wrong guesses:

- **The API's threads are the bottleneck.** They are one of several, and hid the others.
- **The hostile client starves the benchmark.** It has its own JVM, no booking started over 21 ms late, and the nodes used about 21
  of 32 cores. A busy host does make every figure worse.
- **ZGC would remove the pauses.** In one run it was no better: all the loops of a node stalled together for up to 540 ms.
- **A heap that starts at its full size would help.** In the diagnosis the longest pauses were mostly system time, as the heap grew
  past `-Xms`, and a full-size heap cut all pauses from 17.4 to 9.2 s. On the idle machine it did not: 10.1 to 10.7 s, against 9.3,
  9.7 and 19.2 s. It doubles the heap that an idle node holds, so it was dropped.

The bookings that starve in the headline were not examined. Look first at whether they fall in the warm-up, and at the gate and the
window, which the second cause shows can hold a booking that long.

## Left

- A partial's row can hold a megabyte of actions, and nobody is charged for loading it. One message of 5 KB with 503 lookups of such
  partials killed a leader with 512 MiB, so a shard now loads about a megabyte of long rows in each round. Only a few shards of a node
  [do so at a time](bugs/uncharged-pages.md). 503 open repairs of them killed a leader too, so a repair is now charged for its partial's row.
- Checking a forged token's signature, and TLS handshakes, took the API's threads outside any turn. [That is mended](bugs/strangers-take-the-threads.md).
- Large answers share links and the log's fsync with Raft. They are paced, but not by what the network can carry.
- Without security, clients behind one address are one tenant, and are kept apart only by connection.
- The gate, the 50 ms pause and the long reads have since gone: see [admission](admission.md).
