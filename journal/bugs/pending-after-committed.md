# A lookup said pending after the caller had been told committed

**How it showed.** A ledger shard changed its leader just after a commit was answered. The successor told a lookup `PENDING`.

**Cause.** A commit is answered before the ledger records it, and the successor answered from the ledger alone. Hearing from the parts once is not enough either: a deposed coordinator's COMMITs can land, and be answered, after that.

**Fix.** For each lookup of a name whose ticket it has inherited, a successor asks the parts with PEEK. It answers once the ticket is closed, or one part has said that it is not committed (`InheritedRequests`).
The checker's and the audit's `name-fate` no longer excuse such a lookup.

**Test.** `LookupAfterCommitTest`.

**Cost.** That lookup takes one more round. If all the parts that could still be open are silent, it times out, where it used to say `PENDING` and show the parts that had landed. Answering a commit only once the
ledger has it would have cost every transaction a third round.

**A second reading** found the same false fate in six other answers: to a resend, a reused ID, another attempt, a decline, and a submit or a lookup with another fingerprint. Each is now a case of
`LookupAfterCommitTest`, and failed. Every request about such a name now waits as a lookup does, at the same cost, and `name-fate` excuses none. A submit that the ledger never answers is still `PENDING`, with no fate.
By reading, thousands of such requests cost one PEEK for each part and request, and a ticket asks again only twice a second however many wait.

**A third reading.** In 19,000 random scenes a successor got twelve mixed requests, some of them cancelled, while messages were held up or lost and the collections changed leaders. Each scene had as many answers as requests,
and no fate was false. With only lookups waiting, nearly half of the scenes failed. By reading, a request whose cancel is lost, or whose gateway has died, stays charged to its client until a part answers or the term ends.
