# A name with many lost attempts could never commit

**How it showed.** A tester retried one name, as the manual says, while a collection had no majority for 20 s. Afterwards a fresh name committed in 0.1 s, and the old one failed
20 calls of 20, in both clients.

**Cause.** Each call of `transact` began at attempt 1, and ran the function once for every earlier loss. Each call that timed out added another. Once those runs took longer than
the deadline, no call reached a free ID.

**Fix.** A loss carries its name's fate, which counts the lost attempts, and the client skips that many. If the advice is not to retry, it stops at the last, which speaks for the name.
The count is used, and not the highest ID, so an attempt that was numbered by hand cannot use up the numbers. Skipping is safe because the ledger lets only one attempt of a name land.

**Tests.** Three rows of `clients/retry-cases.json`, from "the losses of earlier calls cost one run", in both clients.

**What is left.** A later call still spends one run on attempt 1, so its deadline must have room for two.
