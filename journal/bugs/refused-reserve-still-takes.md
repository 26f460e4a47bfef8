# A `reserve` that threw had already taken its amount

**Found by** a tester of the clients.

**How it showed.** A function reserved one key twice, and caught the error. 4 were taken, one hold of 2 was stored, and after its release the lane of 10 had 8.

**The cause.** All three clients made the add, and then the insert that throws.

**The fix.** The add is worked out first and written last. The other methods were read for the same mistake. Java's `insert` had it twice: a null value left its check behind,
and an insert of a key that was read and written declined the name before it threw. In Node.js, `onExpiry: null` was taken for no adds, and is now an error.

**Test.** `ReservationsTest`, `reservations.test.ts` and `test_reservations.py` compare the draft before and after every call that throws. All failed before.
