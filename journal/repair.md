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
landed. That rule was already modelled (`spec/ledger.pml`) and simulated. Three rules are new, and all are decided by one
leader in one log:

1. A repair begins only if its partial is recorded and open. Its BEGIN follows the partial's record in the log.
2. The entry that records a repair as committed or partial also closes the partial. There is no moment between.
3. An acknowledgement is refused (`ABORTED`) while a repair is open. "Committed" can be answered before the ledger has
   it, so an open repair may have landed already. A successor inherits the ticket, and with it the refusal. A repair whose
   BEGIN was not durable has sent no COMMIT, and never can.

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
