# `import --overwrite` was refused for a reservation without its add

**Found by** a tester of [the fix for extended reservations](extended-reservation.md), which caused it.

**How it showed.** An export had `reserved 2 of lane` with a `ttl` and no add, as an earlier release could leave it. `import --overwrite` stopped at that batch on every run.

**Cause.** The gateway passes such a put only if its key must be absent, and `--overwrite` sends no checks.

**Fix.** Those keys are checked to be absent under `--overwrite` too. If one exists, the import deletes them at the revisions that it has read, and sends the batch again.

**Not chosen.** An add of 0 would create the counter, or cancel its expiry. To drop the `ttl` would keep the key for ever.

**Cost.** Such a key is absent between the two transactions, or until an import that stopped there is run again.

**Test.** `ImportExpiriesTest.aReservationThatHasLostItsAddOverwritesAKey`.
