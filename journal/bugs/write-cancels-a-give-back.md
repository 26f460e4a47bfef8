# Any write to a reservation cancelled what it would give back, with no word

**How it showed.** A put, an add or a delete of `hold/81` committed, and the lane never got its 2 pallets back. The manual said so, which helped nobody who wrote the key by mistake.

**Cause.** A timer counts only while its revision is the key's, and a write could not see that there was one.

**Fix.** A key's row now [has its timer](../expiry.md#showing-a-keys-expiry). From version 14 the leader refuses a new part that would end adds, as `EXPIRY_PENDING`, unless the part repeats them or has an `ExpiryWaiver`.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What says "cancel"? | A check of the key's revision, which would have spared old clients' `confirm`. But `transact` checks whatever it reads, so most mistakes would pass | A field of the action |
| Keep the adds instead? | [Built once, and undone](extended-reservation.md#keeping-the-adds-in-the-server) | A refusal guesses nothing |
| How does it travel? | A new kind of action, which needs version 14. A gateway at 13 would have to drop the field, so a `confirm` that met a leader at 14 would be lost, and a resend would change its content | A touch of an internal key with no action, which every build stages. Clients can be upgraded before the cluster is finalized |
| When is it judged? | At once, like a check | Once no staged part writes the key. A blind put would otherwise slip in behind a staged reservation, and an add would be refused after an atomic cancellation had been answered |
| Is it final at once? | The key may have come from a stale read in another collection | The coordinator first waits for all checks, as for a failed add |
| A lapse that adds to a key with adds | Cancelling them, as the first fix did, so that two keys that add to each other would not stay for ever. Keeping the counter's timer: the lapse does not know it, so the counter's leader would have to rewrite the part | Making it wait was built, and [taken back](#the-lapse-that-waited). From version 15 it [keeps the timer](#the-lapse-that-keeps-the-timer) |

**Three flaws that a tester found in it,** all by reading.

- A lapse waived all its touches, its adds among them. With `sum` set to give 2 back, a lapse that added 1 to `sum` made it permanent.
- The guard looked at the latest holder only. Behind a staged reservation and a staged cancellation, a careless put saw no adds, and was staged. If the cancellation was then lost, the put ended the reservation. Walking all holders would make a hot key's line quadratic. Instead no write goes behind a holder with other adds, waiver or not (`OrderedCommitsTest`).
- The guard counted adds to a dropped collection, which no read shows and no put can repeat. So such a key could not be extended, and a key that owed nothing was refused. The leader kept one digest of all the adds, and now keeps one of each, with its collection.

**Could the server spare 0.2.0's clients?** The tester looked again. Their `confirm` is a check of the key's revision and a delete. Those are the very bytes of `if tx.read(hold): tx.delete(hold)`, which is the likeliest way to lose an amount by mistake. So no rule can tell the two apart. A check shows that the value was read, and not that the expiry was seen. Their `release` could be recognized, since it makes the key's own adds, but a program that cannot confirm must be upgraded anyway.

**Cost.** Clients of 0.2.0 cannot `confirm` or `release` once the cluster is at 14, and are told so. A part with a waiver, as each of a lapse is, looks up one more key, which is absent. A deleted range waits for its keys' rows before it is staged.

**Test.** `ExpiryGuardTest`. `ExpiryLoad` makes careless writes under faults, and compares each read's adds with those that were put.

## The lapse that waited

The tester's fix waived only a lapse's deletes. Its add was then refused while the counter had adds of its own, and was tried again every 30 s.
`ImportExpiriesTest` failed with that in a full run. It imports two keys that add to each other, one due at once and one in a day. By reading, the first then waits for ever unless it lapses before the import has given the second its expiry.
A due reservation would also have kept its amount until its counter expired, which 0.2.0's programs do not expect. So that half of the fix was taken back.

## The lapse that keeps the timer

| Option | Why, or why not |
| --- | --- |
| Let an add keep the timer when it is applied | The timer's row would keep its old revision. The sweeper, the backfill, exports and restores all compare those, and a change would not show the expiry |
| The lapse is refused, reads the counter, and repeats its timer | A collection's leader has no way to read another's key, and lapses from several collections would keep making each other stale |
| The counter's leader puts the timer's row again, beside an add that shares its lock | A client's add with `cancelExpiry` shares that lock too. If it commits first, the lapse brings the cancelled timer back |
| **The same, and the add checks the counter's revision** | Chosen. The check makes the lock exclusive, under later leaders too, since it is in the logged part. Only the leader's own copy of a sum had to learn that it can expire |

Only a counter that expires pays: its lapses take turns, and each writes one more row. A timer that is too long for the leader's memory is read from the store first.
A part keeps at most 64 timers. Past that it is refused as stale, which already makes its sender halve it.

A counter without adds of its own keeps its expiry too, where a lapse used to make it permanent. If the counter's own lapse is under way, its check of the revision fails, and the sweeper meets the row again.
Keys that add to each other wait for nothing: each lapses once, and the last add creates a key that stays.

**The same loss in `import`,** found by reading. An `import` without a ledger loads a counter first, and sets its expiry last, unless it has been written since. A hold that was due at once was such a write, so the counter never got its expiry.
Accepting any lapse as the last writer would hide an application's write before it. So the counter is now loaded with its adds and the longest `ttl`, which only a lapse keeps, and the last pass shortens that.
An exported lapse that was only staged also ended its counter's expiry, in `StagedWrites`.

**Tests.** `KeptExpiryTest`, `ImportExpiriesTest` and `StoppedNodeTest`. `ExpiryRingLoad` sets rings of such keys in the simulator and the torture, and races cancellations against their adds.

**A tester's check.** The deferred expiry counted towards a batch's bytes, so batches ended at other rows and had other names than in 0.3.0. Resuming an import of that build then stopped at "already has the key", and advised `--overwrite`, which would have undone the lapses' adds.
Now it does not count. So that a batch stays within a transaction's limit, only its first 512 KiB of deferred expiries have their adds. A write to one of the others during the import cancels that expiry, as it did before.
A lapse is never fused, since its own part touches a timer's row. `ConvoyNeighboursTest` shows that, and that a fused add is still refused.
