# A `redo` that threw left half of a repair

**Found by** a reviewer, and shown on real nodes by a tester.

**How it showed.** A missing part took from two lanes. The repair had already written the second, caught the error of `redo`, and gave a credit note. That committed, and 2 were still taken from the first lane.

**The cause.** All three clients checked each key as they took its add on.

**The fix.** They check every key of the part first. A loop over several parts still keeps those before the one that throws, since each is a call of its own.

**Test.** The `redo` cases of `ReservationsTest`, `reservations.test.ts` and `test_reservations.py`. All failed before.
