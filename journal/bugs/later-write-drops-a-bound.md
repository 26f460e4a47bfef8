# A put or a delete dropped the bounds of an earlier add

**Found by** a tester of the clients.

**How it showed.** A function took 5 of 2 pallets with a `min` of 0, or reserved them, and then put or deleted the lane. It committed, in all three clients.

**The cause.** A key has one action, and the later write replaced the add with its bounds.

**The fix.** Such a write throws, unless the function has read the key and the sum is within the bounds. That read is checked at the commit, so it stands in for them.
Throwing always would have broken functions that take the last pallets and then delete the lane.

**Test.** The "later write" cases of `ReservationsTest`, `reservations.test.ts` and `test_reservations.py`. All failed before.
