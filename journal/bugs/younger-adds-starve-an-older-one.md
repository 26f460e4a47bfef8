# Younger bounded adds starved an older add

**How it showed.** A tester had 32 callers add 1 and -1 with `min` 0 to a balance of 1,000, on nodes 25 ms apart. A lapse that took off 5,000 without bounds had not come after 30 s, and 5,946 of 6,389 younger transactions were lost as `BUSY` meanwhile.

**Cause.** An add that lacks room waits and claims its key, but a claim to add shares with other adds. So younger ones went on being staged, and the escrow never drained. The waiter wounded each of them.

**Fix.** A claim also counts the add's amount and bounds, in `Escrow.Claims`. A younger add waits if its own amount or bound would be in the way.

**Cost.** One test for null on a key that nobody waits for. Near a bound, a younger add now waits behind an older one that is waiting for another key.

**Not chosen.** Claiming the key exclusively is shorter, but a debit that waited for a stalled rival would then keep out the very credit that makes its room.

**Test.** `WaitingAddsTest`.
