# A reservation that was extended gave nothing back when it lapsed

**Found by** a reviewer, and shown on real nodes by a tester.

**How it showed.** The manual said to put a key again with a new `ttl`. A reservation that was extended so lapsed, and its lane of 10 stayed at 8. A `release` would still have given the 2 back.

**The cause.** A put replaces the key's timer with its adds, and the text still read as a reservation.

**The fix.** A put of such text with a `ttl` and no add throws, and the error spells out the add. The gateway refuses it too, which covers HTTP, the command and older clients. The manual now repeats the add.
An expiry that has adds is sent as it was given.

| Considered | Why not |
| --- | --- |
| The server carries the old timer's adds over | Built and undone: see below |
| A new `extend` method | Programs that follow the manual would go on losing stock, or would all have to change |
| The client repeats the add if the function has read that text under that key | This was the first fix. It [credited amounts that were sold](extension-credits-by-text.md) |
| Any text of that form gets the add | Text from an application's user could then credit a counter |

**Cost.** Other text of exactly that form can no longer be put with a `ttl` alone. Store it as bytes. A program that extended as the manual said gets the error too, where it used to lose stock.

Such a put that landed before an upgrade, and is resent after it, gets the error in place of its outcome. A lookup has that.
A tester found that the gateway's refusal also stopped an `import` of keys that had lost their adds earlier. So it passes a put whose key must be absent. `import --overwrite` [needed more](overwrite-refuses-a-reservation.md).

**Test.** The extension cases of `ReservationsTest`, `reservations.test.ts` and `test_reservations.py`. All failed before. `ExtendedReservationTest` took over from an expected failure.

## Keeping the adds in the server

[This patch](../experiments/extensions/keep-adds.patch) let a put of the same value, with a `ttl` and no adds, keep the adds of the key's expiry. A row under each such key found its timer. Its tests and the finder's script passed.
A tester of that fix broke it within a quarter of an hour:

- An unchanged request had a new meaning. With a released client, `release` and then a put of the same text gave the amount back twice, and a put that the manual says cancels the adds credited them.
- An extension to the very same deadline overwrote the timer that held the adds, in 6 of 60 tries.
- A token could bring forward an add to a collection that it may not write.

The first cannot be mended without changing every client, and is worse than the bug. A refusal guesses nothing, and stores nothing new.
