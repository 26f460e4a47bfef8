# A client's name could pass for a lapse's

**Found by** a tester.

**How it showed.** A client committed under `expiry-timed-` and a UUIDv7. A consumer would take that for a lapse, and a restore could leave it out of its list of undone names.

**Cause.** Nothing reserved those names.

**Fix.** A gateway refuses `expiry-` or `expiry-timed-` followed by any UUID, and the manual now has readers go by that whole form.
Refusing the bare prefix would have broken programs that have no consumer at all. Two of the simulator's own loads use it. So a reader that looks only at the prefix still takes its own application's `expiry-of-a-card` for a lapse.

**Test.** `RequestLimitsTest.noClientMayUseTheNameOfALapse`.
