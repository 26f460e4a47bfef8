# `EXPIRY_PENDING` rested on a torn read

**How it showed.** One transaction confirmed an order and ended its reservation. A tester read "confirmed" tentatively, checked that, and wrote the reservation's key before the first transaction had reached it. That was lost for good as `EXPIRY_PENDING`, though no state had both.

**Cause.** The refusal waited for other parts' checks, but the further guards of "sold out" applied only to failed adds.

**Fix.** They now apply to every final refusal. The loss is `BUSY` if another part checks a staged write, if a revoked part writes the key or range, if the answer is a repeated one, or if another part's check may have passed only through a later deletion.

**Cost.** Nothing for a transaction that commits. For the last case an add is tried again (RECHECK). The other two refusals are not, since that would need a new message with the part's timers and ranges, and a second scan. So if a transaction also checks a range in a collection where keys are deleted all the time, a true refusal may be `BUSY` for many attempts.

**Test.** `FinalRefusalsTest`, each case with `EXPIRY_PENDING`.
