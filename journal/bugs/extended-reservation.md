# A reservation that was extended gave nothing back when it lapsed

**Found by** a reviewer, and shown on real nodes by a tester.

**How it showed.** The manual said to put a key again with a new `ttl`. A reservation that was extended so lapsed, and its lane of 10 stayed at 8. A `release` would still have given the 2 back.

**The cause.** A put replaces the key's timer with its adds, and the text still read as a reservation.

**The fix.** A put of such text with a `ttl` and no add throws, and the error spells out the add. The manual now repeats the add.
An expiry that has adds is sent as it was given.

| Considered | Why not |
| --- | --- |
| The server carries the old timer's adds over | That would serve every interface. But timers are stored by deadline, so a key's timer cannot be found without a new index and format |
| A new `extend` method | Programs that follow the manual would go on losing stock, or would all have to change |
| The client repeats the add if the function has read that text under that key | This was the first fix. It [credited amounts that were sold](extension-credits-by-text.md) |
| Any text of that form gets the add | Text from an application's user could then credit a counter |

**Cost.** Other text of exactly that form can no longer be put with a `ttl` alone. Store it as bytes. A program that extended as the manual said gets the error too, where it used to lose stock.

**What is left.** The server knows no reservations, so a put over HTTP, in the command or in a hand-built message has only the adds that it names.

**Test.** The extension cases of `ReservationsTest`, `reservations.test.ts` and `test_reservations.py`. All failed before.
