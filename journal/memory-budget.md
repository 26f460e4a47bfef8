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

RESULTS

## Left

- A ledger row is loaded whole, and a partial's row can hold a megabyte of actions. Many lookups of many such partials at
  once are charged only when they are answered.
- Checking a forged token's signature, and TLS handshakes, take the API's threads outside any turn.
- Large answers share links and the log's fsync with Raft. They are paced, but not by what the network can carry.
- Without security, clients behind one address are one tenant, and are kept apart only by connection.
- The simulator runs with a budget that it never reaches.
