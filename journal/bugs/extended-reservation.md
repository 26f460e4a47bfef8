# A reservation that was extended gave nothing back when it lapsed

**Found by** a reviewer, and shown on real nodes by a tester.

**How it showed.** The manual said to put a key again with a new `ttl`. A reservation that was extended so lapsed, and its lane of 10 stayed at 8. A `release` would still have given the 2 back.

**The cause.** A put replaces the key's timer with its adds, and the text still read as a reservation.

**The fix.** If a function has read a reservation, and puts the same text under the same key with a `ttl` alone, the client repeats the add. Any other put of such text with a `ttl` and no add throws.
An expiry that has adds is sent as it was given.

| Considered | Why not |
| --- | --- |
| The server carries the old timer's adds over | That would serve every interface. But timers are stored by deadline, so a key's timer cannot be found without a new index and format |
| A new `extend` method | Programs that follow the manual would go on losing stock, or would all have to change |
| Any text of that form gets the add | Text from an application's user could then credit a counter |

**Cost.** Other text of exactly that form can no longer be put with a `ttl` alone. Store it as bytes. A program that extends without reading gets the error too, and was unsafe anyway: it could bring back a hold that had lapsed.

**What is left.** The server knows no reservations, so a put over HTTP, in the command or in a hand-built message has only the adds that it names.
Text of that form that was stored without a `ttl`, and is then read and put with one, is taken for a reservation, as `release` would take it.

**Test.** The extension cases of `ReservationsTest`, `reservations.test.ts` and `test_reservations.py`. All failed before.
