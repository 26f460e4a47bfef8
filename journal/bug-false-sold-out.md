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

**Still open,** with a test in `SoldOutTest` that is expected to fail. The second try repeats the `add`, and not the checks of its own part: on a hot key those would be stale every time. They were read, so they held from then until the first try. If another part checks
that a key is absent, and a rival deletes that key between the two tries, the `add` has failed both before and after that rival, but its own part's checks may no longer have held after it.
Repeating those checks too would close this, but would keep a true "sold out" busy for as long as their key is hot. A fix that has not been tried repeats them, and when they are stale
still accepts the answer if the other collection can show that it has deleted no such key since the transaction began.
