# Closing a partial, and following streams

## The problem

A partial could be listed, but never closed. An application that repaired one had to keep its own record of having
done so. Two workers, or one that crashed before it wrote that record, would issue two credit notes. The list could only
be polled from its start.

## Linking a repair to its partial

| Option | Why not, or why |
| --- | --- |
| The application guards its repair with a key that must be absent | Works today. But the ledger does not learn of it, so closing is a second step, and an operator's acknowledgement cannot shut the repair out. |
| Any ID, with a field `repairs` | The two IDs hash to different shards. One would have to claim the partial in the other, and release the claim after a loss: a second commit protocol, with its own orphans. Every BEGIN would carry the field. |
| The repair is one more attempt of the name | It breaks "of all attempts at most one lands", which every client's retry rests on. |
| **The repair's name is the partial's name plus `~repair`, in the same shard** | Chosen. No new round, message or field for a booking. |

A name lands at most once, so it has at most one partial, and so the repair's name is unique. `~` was already reserved.
The shard is now the hash of the ID up to its first `~`, which moves no existing ID.

**Why it lands at most once.** It is a name like any other: an attempt is admitted only while no other is open or has
landed. That rule was already modelled (`testing/models/ledger.pml`) and simulated. Three rules are new, and all are decided by one
leader in one log:

1. A repair begins only if its partial is recorded and open. Its BEGIN follows the partial's record in the log.
2. The entry that records a repair as committed or partial also closes the partial. There is no moment between.
3. An acknowledgement is refused (`ABORTED`) while a repair is open. Its parts commit before the ledger has
   that, so an open repair may have landed already. A successor inherits the ticket, and with it the refusal. A repair whose
   BEGIN was not durable has sent no COMMIT, and never can.

[A later rule](bugs/repaired-partial-shown-open.md) answers a repair only once that entry has committed.

So a partial is closed once, by one of the two. A repair after an acknowledgement is lost, with `PARTIAL_CLOSED`. A repair of
something that is not a partial is an error and records nothing, since a pending transaction may yet become one.

A repair is a transaction, so it can be partial too. It then closes the first partial, and is open in its turn, under
`NAME~repair~repair`. Leaving the first one open would invite a second credit note.

The closure lives in the name's row, which the coordinator has loaded anyway. For other names it costs one bit of a
byte that was already there.

**Retention** must keep a name while its closure is open. A repair's name carries no time of its own, so that an old partial can still be repaired.

## Streams

| Option | Why not, or why |
| --- | --- |
| Leaders push to subscribers | Work in every commit, and subscriptions to hand over at every election. |
| The node polls on a timer | Slow, or a quorum round for each poll of an idle collection. |
| **A stream is a loop of reads that wait** | Chosen. The reader's position is the only state, so any node can go on from it. |

A leader keeps a waiting read for at most 500 ms and looks at it on its 10 ms tick, so a commit does nothing for it. The answer is
an ordinary read, confirmed with a quorum. The next page is asked for only when the client has taken the last.

A collection's position is its revision. Partials had no order, so each shard now numbers them as it applies its log. A cursor holds one
number for each shard that has had a partial. One order over all shards would need one group on the path of every partial, and
would stop with it. As it is, a shard without a majority delays only its own partials.

The feed keeps closed partials, marked as closed. Otherwise one application's acknowledgement would be a gap in another's stream.

## Under faults

Every simulated seed has two workers that follow the feed, fall back to old cursors, and repair and acknowledge the same
partials at once. The fault `STRAND` makes partials on purpose, and hands open repairs to successors. `closed-once` and
`partials-feed` judge what they were told. Seeds 0 to 1,499 kept every promise, with 2,598 partials, 991 closed by a repair and 850 acknowledged.
An acknowledgement met an open repair 1,587 times, and a repair came too late 1,082 times.

Five mistakes were planted (`testing/planted-bugs/repair-*`). **Seeds 0 to 299 missed two at first.**

| Mistake | Seeds that failed | Since |
| --- | --- | --- |
| Acknowledging while a repair is open | 14 | |
| Repairing after an acknowledgement | 43 | |
| A full page moves the cursor too far | 6 | |
| A successor ignores the repair that it inherited | 0 | 8, with the hand-over above, and a scripted test |
| A closure is reported before the log has it | 0 | still 0; a scripted test catches it |

The three rules are not in a Spin model.

On five processes on one machine, 22 readers followed 20 collections for 85 s under 1,500 bookings a second, while four nodes were killed
and restarted in turn. One reader stopped reading for 40 s. They got 102,416 changes, with no gap or repeat. The machine was
busy with other work, so what a follower costs was not measured. Each page with news makes the leader save its rows early.

## Wrong guesses

- The error for a reused ID was to carry the first outcome without its closure, and the checker allowed that. The audit
  showed that it then advises a repair which would be refused. See [bugs.md](bugs/README.md).
- A repair cannot simply be `transact` under another name. That treats "sold out" as the name's last word, which would
  rule out a credit note after a failed rebooking. So the clients skip a repair's earlier losses.
- `landfall partials --cluster X acknowledge ID` gave the option to the list, and acknowledged on the default cluster. It is now refused.

## The Node.js client

It uses `@grpc/grpc-js`, with types from `protoc-gen-es`; the current Connect needs Node 22. Each call is a session of one
call, because only a session's answer names a later attempt beside a loss. Without that, `transact` could report a loss
for a name that has landed.
