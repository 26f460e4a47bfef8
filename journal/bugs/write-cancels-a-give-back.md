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
| A lapse that adds to a key with adds | Refusing it: two keys that add to each other would stay for ever | It still cancels them. The manual says so |

**Cost.** Clients of 0.2.0 cannot `confirm` or `release` once the cluster is at 14, and are told so. A part with a waiver, as each of a lapse is, looks up one more key, which is absent. A deleted range waits for its keys' rows before it is staged.

**Test.** `ExpiryGuardTest`. `ExpiryLoad` makes careless writes under faults, and compares each read's adds with those that were put.
