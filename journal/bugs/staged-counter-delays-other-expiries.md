# A staged write to a counter delayed other keys' expiry

The developer who mended [locked keys](locked-key-stops-other-expiries.md) left it open. A lapse that timed out behind an ordinary part was not told which key it had waited for. So the same timers were tried together until that part's hold ran out.

A lapse's part now gives up after three quarters of the timeout. Its refusal names the key, and the timers that add to that go by themselves.
Their timeout still doubles, so that they outwait a line of writers, but no longer lengthens that of the others. Naming ordinary holders in `LockedOut` was rejected, since callers are told that such a holder is atomic.

The others are still delayed once, usually by 1.5 s. The test is `ExpiryTest.soDoesACounterThatAnOrdinaryTransactionHasStaged`.
