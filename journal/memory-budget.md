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

Every booking now commits, and a few seconds into most abuses a second's p99 is back between 50 and 200 ms. The long waits come
in the first second of each new abuse, and while all run together. The likeliest cause, not yet shown, is the work that Armeria
does before any turn begins: accepting thousands of connections and starting thousands of streams, on the threads that also
carry honest sessions. Young collections also take 30 to 80 ms, and one took 1.5 s. Separate threads for a tenant that is past
its share, and shedding it at the socket, are the next things to try.

## Left

- A partial's row can hold a megabyte of actions, and nobody is charged for loading it. One message of 5 KB with 503 lookups of such
  partials killed a leader with 512 MiB, so a shard now loads about a megabyte of long rows in each round. That bound is for each shard,
  not for the node. 503 open repairs of them killed a leader too, so a repair is now charged for its partial's row.
- Checking a forged token's signature, and TLS handshakes, take the API's threads outside any turn.
- Large answers share links and the log's fsync with Raft. They are paced, but not by what the network can carry.
- Without security, clients behind one address are one tenant, and are kept apart only by connection.
- The simulator runs with a budget that it never reaches.
