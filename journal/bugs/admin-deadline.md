# An operator's call ignored its deadline

**How it showed.** With three nodes paused, the audit set the retention over HTTP with a deadline of 1 s. The answer came after 11 s.

**Cause.** The calls that change the directory (`retention`, `join`, `drain`, `replace` and `revoke`) always waited for the default 15 s.

**Fix.** They answer `UNAVAILABLE` at the caller's deadline, if that is sooner. As after any error, the change may still take effect.

**Test.** `HttpApiTest.aChangeThatTheDirectoryDoesNotAnswerEndsAtItsCallersDeadline`.

**Cost.** None. The commands wait for 30 s, so they behave as before.

**A second reading.** By reading, a malformed deadline is refused before the change is sent, and a caller that gives none still gets 15 s. Nothing was found.
