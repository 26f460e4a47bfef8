# A put with a `ttl` gave back an amount that was sold

**Found by** a tester of [the fix for extended reservations](extended-reservation.md), which caused it.

**How it showed.** A reservation of 2 from 10 was kept by a put with no `ttl`. A clean-up later gave that record a `ttl`, and the lane went back to 10.

**The cause.** The clients made the add from the key's text. No read shows whether the key's timer is live, or where its adds go.

**The fix.** No client makes an add. Such a put throws, and the error gives the add to write if the amount is owed.

**Cost.** An extension must repeat its add, and a record that owes nothing needs other text before it gets a `ttl`.

**Test.** "An extension without its add is told what to write", in `ReservationsTest`, `reservations.test.ts` and `test_reservations.py`.
