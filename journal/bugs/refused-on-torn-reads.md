# `transact` failed as invalid on reads that never held together

**How it showed.** A tester's function followed a pointer into another collection, and added to the key that it found there. That was valid in every committed state. With no fault,
about 40 of 300 calls in Java and 12 in Node.js failed with "a key must not be empty".

**Cause.** A throw and a `giveUp` were passed on only once the reads had been confirmed. A submit that the node refused was passed on at once.

**Fix.** A refusal as `INVALID_ARGUMENT`, `NOT_FOUND` or `PERMISSION_DENIED` is treated like a throw: if the reads did not hold, the function runs again.

**Tests.** The two rows "a transaction that is refused on reads that…" of `clients/retry-cases.json`, in both clients.

**Cost.** Such an error takes one more read or one transaction of checks.
