# Credits that the node issues

## The problem

Only the clients' windows bounded the work that was open in a cluster. A caller without one, as over HTTP, could open more than the timers allow for, which is about half a second's worth.
The gateway, the coordinator and the collections then each repeated all that was late. A node began to refuse only after a second of that, when the work was already inside.

A tester's script keeps three seconds of plain gRPC submits open. Five nodes and the load shared eleven cores of a busy machine, and each row is one run.

| | Callers | Commits a second | Messages for each |
| --- | --- | --- | --- |
| `bfdb3d2d` | 2,028, then 60,855 | 44,126, then **17,355** | 10.9, then 17.9 |
| Credits, first version | 2,401, then 72,041 | 38,638, then **38,777** | 11.2, then 10.1 |

The tester had seen 1 to 3% on five cores. In the tester's prototype, credits alone stopped all resends, and longer timers alone halved the messages but left the rate down. We did not measure our two changes apart.

## What was built

A call starts only with a credit of each cell that it needs (`Door`, `CreditPool`). The pool moves by the rule that the clients' `Limit` had, so that rule now exists once.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Admission by credits, or by a hash of the name | Credits | By rank was not built. Credits isolate a slow cell in the scene below, and a model of ranks had a p99 of 1.9 s |
| One pool for each loop, or for the node | The node, under one lock | A loop that leads no shard sees only tentative reads, which show no delay |
| How a node knows that a call is parked | It does not. A credit lapses after four usual calls, and at least 200 ms. A call that was only slow then lets in at most a quarter of what the cell serves | A message from the leader needs a new format, and a group without a majority cannot send one |
| A first read is answered at once, and its submit comes later, at another node | The read keeps its credit for 20 ms after its answer | Holding it until the submit needs the two nodes to talk |
| Work that has begun | It goes first, up to twice the pool | With no bound, any caller that says `begun` would pass the door |
| When to refuse | After a wait of 1 s | After 100 ms, as the design had it. A waiting call costs only memory, and a refused one comes back in 50 ms. This was argued, and not measured |
| Growing without samples | Never | Large values and resent batches give none, so the pool would grow without end |
| Who shares the credits | Those connections that have lately waited | All that are active. One busy client among 300 quiet ones would get a three-hundredth |

A client's calls cease to count by the same rule as credits lapse. Without that, a dead collection or slow functions would fill a window that no longer grows.

**Resends** (`Resends`) follow TCP's RACK: a late question is repeated once a later one has been answered. Four probes go in each usual wait, so a small workload behaves exactly as before, and the rest go after three to six usual waits.
Repeating only the oldest question was not built. If that one waits for a key, a lost message behind it would wait as long. An answer counts for the time of its *first* copy, or one repeat in a queue would make all behind it look lost.

Pings skip the door and the tenants' queue. They still cross a loop, since a node whose loop hangs must look silent. The probes between nodes were left as they are.

## In the simulator

A machine can now charge its loops for each message. At 0.4 ms, 200 callers commit 600 to 740 a second. `OverloadSceneTest` offers three times that, with no window.

| Commits a second | `bfdb3d2d` | Credits, first version |
| --- | --- | --- |
| Blind submits, the first 3 s | 510, at 22 messages | 841, at 9.1 |
| Beside a modest tenant, seconds 2 to 8; that tenant's p99 | 138; 3.3 s | 766; 0.5 s |
| One slow cell of two; the other cell's p99 | 24; 4.2 s | 627; 59 ms |

A first guess of at least 64 credits, with a lease of at most 1 s, sank from 851 to 595 a second within 12 s. On nodes this slow, what lapsed was 43% of the ceiling. It is now 32, and 4 s.
Beside a tenant that says `begun` on every call, a modest one's p99 was 1.4 s. We blamed the first seconds, wrongly. A pool at its least size counted as idle, so the baseline learned that tenant's queue. Only what is in use now counts.
Some of the modest tenant's bookings then failed, so such tenants have a reserve beyond the overdraft. Modesty goes by the calls that arrive, since a flood that is held back starts few.

## What it costs

These are alternate runs on one 32-core machine, with the Java client and the data in memory. The first pair is left out of the table, since the host took up to 11.7 cores from one and 3.0 from the other. There the old build shed 215,779 bookings at its cold start, and the first version 76. Steal was under 0.06 cores in the others.

| | `bfdb3d2d` | Credits, first version |
| --- | --- | --- |
| 30,000 a second: p99, ms | 32, 25 | 30, 30 |
| 60,000: p99, ms; µs of CPU for a booking | 46, 49; 192, 189 | 49, 48; 206, 194 |
| A cold start at 30,000: shed; the worst second's p99, ms | 22, 0; 979, 819 | 0, 8; **3,031, 1,434** |
| One client offers 210,000 for 12 s: thousands of commits a second | 79, 86 | **68, 69** |
| p99 in the second second after that, ms | 38, 29 | 42, 45 |

So the first version was worse in a surge and at a cold start. We took it to have too many calls open, for two reasons. The pool's floor of 120 ms of answers had no cap, where the old allowance stopped at 256 for each loop.
And a client took a cold node's long baseline for distance, and so ran several times its share. Both were changed.

## What a tester found

| What happened | Why | What was changed |
| --- | --- | --- |
| Beside a flood that says `begun`, a modest tenant's p99 was 4.0 s | Not the first burst, as we had suspected. The lease followed the last 100 ms of answers. A few that avoided the full loop shortened it, all the slow calls lapsed, and as many more came in. One node's open calls rose from 64 to 279 in 8 s, at a pool of 32 | A lease falls by a sixteenth at most in each review. That alone gave 0.98 s, and 64 stayed open. With the next four rows it was 1.03 s, and with a least size of 24 it was 0.69 s |
| An idle node refused 367 long polls of 3,000 followers in 8 s | Each kept its credit for 200 ms, and none gave a sample | A poll keeps only a loan. None was refused |
| A flood that says `begun` left another busy tenant 0 starts of 5,000, in a model | New work started only below the pool's size | A tenant that has been given under half as much as another goes first |
| A modest tenant could be refused, and 200 of them got 70% of a busier one's calls refused | The reserve was only a higher limit on the same count, and a call that had begun to wait could not use it | It is counted apart, and has its own line |
| A tenant with few large calls was modest | Calls were counted | Credits are |
| In an overload, a node refused a follower of the cluster's stream for seconds on end | Work that had begun kept its first line full. We take it that other nodes had let in those first reads | One start in eight goes to new work |
| A model of a cold node started 1,624 of its first second's 6,000 calls | The floor is 120 ms of recent answers, and a cold node has had none. The old allowance never fell under 256. This may be the benchmark's slow cold start | After a calm the floor begins at 256, and fades. The model then starts 5,191 |

Five real nodes on a very busy machine were given thousands of HTTP callers: to a collection that cannot commit, on one key, with large values, with plain reads, and as 200 tenants. Some of that was repeated with `--convoys`.
Of 57,329 transactions that were read back, 6,184 had been refused. None of those had landed, and every commit had. A credit cannot leak, since every one lapses, and no call keeps one while it waits for another.
With nodes on three cores, a tester's overload left at most 4 s between cuts. Its last comparison could not run, on this build or on `bfdb3d2d`. The released client ran against these nodes, and every answer agreed with the data. A real loss of a majority, and this build's clients against older nodes, were not tried.

## Left

- A pool is for a cell. One overloaded loop that most calls avoid looks like a key's line, so its calls queue there until they time out.
- A node that serves only tentative reads gets no samples. Only its loans, and the door of the node that takes the submits, bound what it starts.
- The two changes after the benchmark have not been timed, nor have the tester's.
- Parked calls that have begun, by reading first, pass the door at two pools for each lease, and other such calls wait behind them. [New work no longer does](bugs/parked-calls-got-sound-ones-refused.md).
- If all late calls were untimed and cost three times as much, as in a client's former test, the pool would let in one pool for each 200 ms and never recover. We saw that only in a model.
- On loopback a node always counts as short of cores. If a busy host keeps its calls over 120 ms for seconds, its pool falls to 24, where the old allowance stopped at 256.
- An overload can still get a node shunned for being late.
- `CatchUpThrottle` is as it was.

## Since

The pool's floor, its aim and the lapse of credits [have been replaced](credit-bound.md).
