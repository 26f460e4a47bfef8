# No retention pruned the outcomes of lapses

A reviewer found it: under a retention of 5 s, a lapse was still `COMMITTED` after a later name had expired.

A lapse's name was `expiry-` and a UUIDv7, and `IdKeys` takes only a whole UUIDv7 for timed. Making that form timed would have hidden the rows that are already stored under it.
So lapses are now named `expiry-timed-` and a UUIDv7, which `IdKeys` stores among the timed names. Earlier outcomes stay readable, and stay for ever.

The ledger refuses a timed name from a leader whose clock is behind by the retention, which would have stopped expiry. So for 10 s after a lapse gets no outcome, names have the earlier form, and those outcomes are kept.

The tests are `ExpiryTest.aRetentionCoversTheOutcomeOfALapse` and `aLeaderWhoseClockIsBehindTheRetentionStillEndsTimers`.
