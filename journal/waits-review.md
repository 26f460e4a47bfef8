# A second reading of bounded waits

Someone who wrote none of it read [bounded waits and rule 11](bounded-waits.md) (`59934a8`) against the promises, and more briefly the changes to
admission (`31f92d1`, `a209fa7`, `e2814b8`) and to a session's pace (`e84fc95`, `526cd06`). Two promises did not hold, and both are mended.

## A COMMIT that came in time could still end in a partial

The COMMIT of a part that is staged behind a stuck one waits for up to that one's hold, while its transaction's other parts have landed. Only the leader's memory
knew of it. After an election or a planned handover the part was merely staged, and a rival could revoke it before the COMMIT was repeated. That takes a short hold, or
a coordinator that has since lost its majority. Promise 6 says that a COMMIT which arrives within its hold is enough.

Any COMMIT can be lost with its leader during its one round, and the hold allows for a repeat. This one was exposed for seconds, and not for a round. The model could not see it,
because its election cleared the very flag that the assertion read. The checker cannot, because no client knows when a COMMIT arrived.

| Option | Verdict |
| --- | --- |
| Weaken promise 6 | No. A handover is not even a fault |
| Have a new leader never revoke a part that is behind another | Two stuck parts would then keep their other keys for as long as nobody asks for the shared one |
| **Log the wait** (`COMMIT_WAITS`) | Chosen. It is one ticket in the next entry, and only for a COMMIT that waits. A new leader loads the part's keys and finishes it, with no coordinator |

The tests are `aCommitThatCameInTimeOutlivesTheLeaderThatHeardIt` and `aNewLeaderLoadsTheKeysOfAWaitingCommitBeforeItAppliesIt`, and the model has
`BUG_A_WAITING_COMMIT_IS_FORGOTTEN`. The cost in throughput was not measured.

## A deadlock that only a timer ended

A transaction that will be retried ignored wounds, since its parts give way by themselves. But only *new* parts do. Let Y be staged in A, and revoked in B by the older O, which
then waits for Y in A. Y's RESTAGE waits for O in B, and is never refused. Neither moved until a timeout or a renewed hold ran out, and the one that timed out could be the oldest.

Such a transaction is now wounded while it waits for a RESTAGE. The collection could refuse that RESTAGE instead, but a successor, who may not give up, sends the same message.
The test is `aTransactionThatWillBeRetriedIsWoundedWhileItWaitsToBeStagedAgain`.

## What held

These were argued from the code. The scripted tests and seeds that exist agree.

| Suspicion | Why it is not so |
| --- | --- |
| A late or repeated LAST, or a successor's | It rests on committed answers about the other parts, and a part's *first* staging is never undone |
| The order of a key's holders after a copy, with revoked and restaged ones among them | A part is restaged only on a free key, and whatever goes behind it gets a higher place |
| Waiting COMMITs form a cycle | Each waits for an earlier place in the serial order. The first is not waiting, so its hold runs out |
| A blind write goes behind a whole-collection check, or with one | Both need the collection's own slot, which is never blind |
| A blind write behind a checked `add` spoils the bounds | The `add` commits first, or is overtaken |
| Last parts starve an older one by passing it | They pass only blind claims, and the second pass stages that part behind them |
| A reader's provisional check passes after a later blind write | It is not staged while any holder remains, and each write replaces the provisional revision |
| Waiting and wounding transactions deadlock when mixed | The youngest in a cycle is refused if it will be retried, and wounded if not |
| A submit that waits for the store begins after its ID was resolved | It goes through all the checks again. That now has a test |
| A session loses a wake-up, or a client asks for an endless linger | `Pacer` clears its flag before it sends, and the node caps the linger |

## Beyond the promises, and left

- **One stuck part delays every blind writer of its key after they have half landed,** for up to its hold. Their callers see *pending*, where they once saw *busy*. Their other keys in that collection wait too.
  It widens the moment in which [an `add` misses a credit that has landed elsewhere](../docs/concepts/not-promised.md).
- **Each round looks at every waiting COMMIT,** and unlike admission that is not paced. With 20,000 behind one stuck part a round took about 1.3 ms more of its loop, on a busy machine. The memory budget bounds their number.
- **A revoked part is overtaken even by the part that it was staged behind,** although it could have landed after it. Its hold had run out.
- **A transaction that will be retried is not wounded while it waits for a silent collection.** An older one that wants its other keys waits for its timeout, as younger ones always did.
- **A submit's timeout starts only once the ledger's store has room for it.**
- **`Turns.take` reads a slot's `lineMovedNanos` before anything has set it.** If a platform's monotonic clock were negative, a reader behind a stuck writer would wait for longer than 2 s. Linux's is not.

## Under load and faults

With both mends, five nodes took three loads at once for two minutes, on a machine that was several times oversubscribed. There were ten faults. In turn: a node's COMMITs were dropped for 3 s
while two others stepped down; the same while another was killed; its ledger writes were held while two stepped down; and a node was paused while another stepped down.
The nodes' counters, which a kill resets, showed over 1,300 parts staged behind a holder and about 500 COMMITs that waited.

| Load | Result |
| --- | --- |
| `./landfall torture --cluster … --seconds 120 --rate 100 --seed 8311` | 43,720 operations. Every promise was kept. `closed-once` had no case |
| `testing/audit/run record … --seconds 125 --rate 40 --transact-rate 40` | 18,180 calls, and 6,248 of `transact`. It passed. It was not told of the faults, so the checks that need them were not exercised |
| `./landfall bench --workload drawn --seed 8311 --rate 150`, set to 10 collections, 60% blind puts and a `record_skew` of 1.2 | Of 17,139 offered, none was partial at the default hold, and every answer agreed with the data. 52 were shed and 2 starved, 51 of them in the first 14 s |
| `./landfall simulate --from 83100000 --seeds 400` | Every promise was kept. A COMMIT waited in 204 seeds |

It was all repeated at `8762751` with seed 8312, the torture at 250 clients a second and the benchmark at 400. The torture kept every promise in 109,940 operations, and the audit passed on 17,964 calls and
6,610 of `transact`. Of 43,968 bookings, 70 were shed, none starved and none was partial. Seeds 83200000 to 83200299 kept every promise.

No stall in those runs outlasted a default hold, so only the scripted tests show the two defects themselves.

## A third reading, of the last three changes

Someone who wrote none of them read the two mends above (`8bf7093`), the sold-out answer beside a revoked writer (`735e7e6`), and the new bound on a
turn's weight (`ae293b9`). None of them gives a wrong answer. One breaks a promise about time, and is not mended.

**A key whose turns are uneven keeps a line of over 5 s for good.** `Line` counts a turn for at most 40 ms, or a quarter more than the mean. Only long turns
are cut, so the mean settles below the true one: turns of 20 and 140 ms give 30 ms, and not 80. [The design](../docs/design.md#admission) says that every line drains within 2 s, and
[the journal](admission.md) admits to a longer one only for the first 10 s. A script on `Rig`, which is not in this repository, offered one key a reader every 20 ms for two minutes, each with a patience of 2 s.
These are the longest waits of a reader that was let in:

| Turns take | Before `ae293b9` | In its second minute | Now | In its second minute |
| --- | --: | --: | --: | --: |
| 30 ms | 2.0 s | 2.0 s | 2.0 s | 2.0 s |
| 100 ms | 2.3 s | 2.1 s | 3.4 s | 2.1 s |
| 150 ms | 3.3 s | 2.1 s | 5.7 s | 2.1 s |
| 20 and 140 ms, alternately | 2.5 s | 2.1 s | 5.4 s | **5.4 s** |

Callers in two regions would do that. Going back brings back the false refusals after a slow second. A mend must tell slow turns that recur from those that pass,
for example by cutting a turn only while no earlier second had one as long. That was not tried.

**A revoked writer that nobody settles turns *sold out* into *busy*.** A loser's checks never commit, so they never overtake that writer, and each retry is doubtful again. In a script all four of four were,
over 30 s. It lasts until the writer's ledger shard answers or some rival commits. The answer is safe, and costs the caller its time.

| Suspicion | Why it is not so |
| --- | --- |
| An election among several waiting COMMITs reorders or strands them | Scripted: three wait behind a stuck part, over two keys, with every choice of four elections, and with the middle one cancelled or not. All 32 end as they do with no election |
| An inherited COMMIT is cancelled before its keys have loaded | `commitDue` skips and removes a part that is no longer staged |
| A waiting COMMIT is revoked by a rival of its other key | Both places that revoke look at `committing`, which a new leader sets before it takes a message |
| The new wound gives up after a COMMIT was sent | It needs `mayGiveUp`, as every wound does |
| A whole-collection check misses a revoked writer | Every writer has a need on the collection's own slot |
| A resend or an election hides the doubt | An answer that was decided earlier is always doubtful, and a successor never reports sold out |
| A check passes beside a writer that was overtaken | That writer never lands there, so the check is true |

Only the first row was run. The others were argued from the code.
