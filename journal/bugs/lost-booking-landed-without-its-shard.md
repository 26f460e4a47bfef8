# A booking that was called lost landed in part once its shard was given up

**Found by** a tester, with real processes.

**How it showed.** Ten atomic bookings were told "sold out" while the log of `orders` was stalled. Their shard then died and was given up, and all ten got their order.

**Cause.** The shard's heir landed any atomic transaction that no collection remembered refusing. The refusing collection had forgotten its receipt at the next watermark, and `orders` had heard nothing. The same happened to a transaction that timed out before one of its parts was staged, which leaves no receipt at all.

**Fix.** The header of an atomic part says how many parts there are. A confirmed transaction has a part or a commit's receipt in each of its collections for as long as any part is open, since its ticket closes only after all are final. So the heir counts, and drops one that has fewer.
It must then also ask dropped collections, which it used to skip: one of them may have the only receipt of a commit. Each collection that was given up counts as a part that may be there.

| What we weighed | Why not |
| --- | --- |
| Keep a refusal's receipt until the other collections confirm their discards | The shard would have to log which losses are unconfirmed, or its next leader would forget them. A dead collection would make that list grow. And it does nothing for a part that never arrived |
| List all of a shard's open atomic tickets in every watermark | One stuck collection would then enlarge the watermarks of all. It does nothing before the first watermark |

We had [turned the count down](given-up-shard-locked-keys.md) because it "costs every booking". That was wrong: an atomic header spends five bytes on a hold that never ends, and the count fits in them.

**Cost.** No message, round or byte. It needs cluster version 17, as `give-up` does. The heir now also waits for a dropped collection that has yet to be removed.

**What is left.** A transaction whose parts were all staged, but which timed out or gave way before its coordinator heard so, still lands if no collection has logged the loss when the shard dies. It lands whole, and is listed.
Take a transaction of one part, whose collection stages it and then loses its majority. In one history the answer got out, and the caller was told "committed". In the other it did not, and the caller was told "lost" at the timeout, as is promised. Only the shard knows which, and the survivors have the same bits.
To tell them apart, either the commit would take a second round, or such a loss would have to wait for a second group, which may be dead too.

**Tests.** `GivenUpTest`, which has what is left as an expected failure, and `GiveUpSeedsTest`.
