# A final "sold out" that was true in no state

**How it showed.** A booking was lost as `OUT_OF_BOUNDS`, which is not retried, although the serial order had no state in which its checks held and its `add` failed.

**Causes.**

1. A restocking had landed in one collection, where the caller saw it, and was still staged in the other. The `add` met only the committed value.
2. A revoked rival could still change a key that the booking checked. That doubt was skipped for a lone part, and for a part that was dropped after its hold.
3. Collections answer PEND at different moments. A rival could commit in both between the two: it overtook the check and took the last pallet, or it deleted a key that
   the booking wanted absent and restocked the lane.

**Fix.** A failed `add` is `BUSY` if the staged and revoked writers of its key could make room for it, whether or not the transaction checks anything. Amounts count, so an overdraft on a hot key
is still refused at once. A dropped part's failed `add` is `BUSY` too. If another part has checks, `FailedAdd` has the `add` tried again once they have passed, and then asks whether those parts are still staged.
The checker's `true-refusals` now rejects a loss that misses the credit of a writer which had been seen.

**Tests.** `SoldOutTest` in `core` and in `checker`, and `CoordinatorTest`'s tests of being sold out.

**Cost.** Being sold out takes two more rounds if another part has checks. They log nothing, but that part keeps its keys meanwhile. A plain submit can now be lost as `BUSY` beside a staged credit, or when
the answer to its PEND was lost, and must then be tried again. Two new messages, RECHECK and PEEK.

**Attempts that failed.** Doubting every `add` beside any staged credit made an overdraft on a hot key busy for ever. Doubting only transactions that check something left the wrong answer to plain submits.

**A second reading** closed the last case. The second try repeated the `add`, and not the checks of its own part. So a rival could delete a key that another part wanted absent, and make
those checks stale, between the two tries. Always repeating them would keep a true "sold out" busy for as long as their key is hot. They are now repeated only if that deletion cannot be ruled out:
a collection's leader bounds the revision at which a key was last deleted (`Deletions`), and the coordinator compares that with what it had heard of the collection before it began. No clock is involved.
The four new cases of `SoldOutTest` that want `BUSY` fail without this.

That costs one number in `Stands`, the checks in RECHECK, and 2 KiB in a leader that has deleted a key. Such a booking can be `BUSY` once more after a deletion or an election.
Keys share 256 places, so if its own keys are hot too, it stays busy while nearly every place sees a deletion between two attempts.

By reading: with a hold of 0, a writer that reaches a checked key before the PEEK makes the loss `BUSY`, as it would overtake a commit. The argument assumes that a checked revision existed when the
transaction was submitted, which holds for any revision that was read.

**A third reading.** 22,000 random scenes with deleting rivals, messages held up or lost, elections and three holds gave no false "sold out". Without the bound on deletions, 19 of 4,500 did.
