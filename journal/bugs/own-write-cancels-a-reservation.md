# A function that reserved, and then wrote that key, lost the amount

**Found by** a tester, with random programs against a model, in all three clients.

**How it showed.** `reserve`, and then a put, a delete or a deleted range over the reservation, committed. A lane of 10 kept 8 for good. A consumer's batch could do the same with two changes.

**Cause.** The client's draft replaced the expiring put, and kept the add that took the amount. The node, which [guards expiries](write-cancels-a-give-back.md), never saw it.

**Fix.** A client no longer judges a key's writes. It keeps the last action, which its own reads need, and sends those that it replaced as `Part.replaced`. `ReplacedActions` folds them at the gateway, for `transact` and `submit` alike.

| Considered | Why not |
| --- | --- |
| The same rule in each client | That is how [the bounds went wrong](add-beside-a-reservation.md) twice |
| Send every write in order | A function that rewrites a large value would pass the limit of a request. A replaced put needs no value, and only the order within one key matters |
| Fold in `Finish` alone | A `Draft` for `submit` would need the clients' copies after all |
| Answer with a loss, `EXPIRY_PENDING` | Only a collection can give that reason, and the folded part does not show it the conflict. It is the function's own mistake, so it is an error, and the name stays open |

Writing it once showed two more ways to lose an amount:

- A cancel belonged to the key, and not to one write. After `confirm`, a new `reserve` of that key could be deleted unawares. After a careless delete, `reserve` and `release` cancelled the stored reservation too.
- A careless delete and a new `reserve` of the same amount folded into a put with the stored adds, which passed for an extension. The counter paid twice and got back once. From cluster version 17 the part's waiver lists such puts, and the leader refuses them as it would the delete.
  A tester then found that the list changed the fingerprint, so a resend across finalizing was called other content. The fingerprint now leaves it out.

**Cost.** A transaction that writes each key once is sent as before. A conflict is now thrown by `transact`, and not by the second write. Replaced writes count towards the fields of a request, so about 40,000 fit. Adds without bounds are still summed by the client, and have no limit.

**Test.** `ReplacedActionsTest`, and `ConformanceTest.aFunctionsWritesAreJudgedAsIfEachCameInItsTurn`, which runs seeded random functions in each client.
