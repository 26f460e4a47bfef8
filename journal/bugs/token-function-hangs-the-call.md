# In Node.js, a token function that never answered hung the call

**Found by** a tester of the connectors.

**How it showed.** One call of an async `token` function never settled. `transact` and `followChanges` neither returned nor threw in 20 s, with a deadline of 3 s.

**The cause.** A try started its timer only once it had its headers. Discovery waited for them in the same way, and would never have looked again.

**The fix.** The wait for the token has the try's time, and the next try asks the function again. A token that comes late is still used, so a slow function works as before. Discovery looks again after a minute.

**Test.** The last case of `scripted.test.ts`, which hung before. Discovery's part has no test.
