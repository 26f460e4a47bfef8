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
| A lapse that adds to a key with adds | Cancelling them, as the first fix did, so that two keys that add to each other would not stay for ever. Keeping the counter's timer: the lapse does not know it, so the counter's leader would have to rewrite the part | It still cancels them. Making it wait was built, and [taken back](#the-lapse-that-waited) |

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
A due reservation would also have kept its amount until its counter expired, which 0.2.0's programs do not expect. So that half of the fix was taken back, and the cancellation is a known issue.
The sound fix is for a lapse's add to keep the counter's timer, which means that the counter's leader rewrites the part. It is not built.
