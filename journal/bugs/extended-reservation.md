# A reservation that was extended gave nothing back when it lapsed

**Found by** a reviewer, and shown on real nodes by a tester.

**How it showed.** The manual said to put a key again with a new `ttl`. A reservation that was extended so lapsed, and its lane of 10 stayed at 8. A `release` would still have given the 2 back.

**The cause.** A put replaces the key's timer with its adds, and the text still read as a reservation.

**The fix.** A put of the same value, with a `ttl` and no adds, keeps the adds of the key's live expiry. The collection's leader decides that as it stages the part, so it holds in every interface, and nobody looks at the text.

- A put with adds also writes a small row under its key, `OwedAdds`: a hash of the value, and the deadline of the timer that has the adds.
- An extension writes that row again, and its timer points at the first one, which stays until the last extension ends.
- Clearing away a cancelled expiry's row gives way to any open part that has it. Otherwise it could overtake a late commit of the same key.
- A draft sends only a key's last write. So `release` and then a put of the same text would have passed for an extension, and given the amount back twice. The clients send `drop_adds` for such a put, and carry the adds over within a draft.

| Considered | Why not |
| --- | --- |
| The client repeats the add if the function has read that text under that key | This was the first fix. It [credited amounts that were sold](extension-credits-by-text.md) |
| The clients refuse such text with a `ttl` and no add | This was the second. It left out HTTP and the command, refused innocent text, and broke programs that followed the manual |
| The gateway refuses it | It would refuse innocent text everywhere, also in an import |
| The leader copies the adds into the new timer | A request of 1 MiB could become a log entry of 40 MB |
| Any text of that form gets the add | Text from an application's user could then credit a counter |

**Cost.** One more row for each key with adds, and one more lookup for each put with a `ttl`. A part that has a `ttl` and no adds is not staged behind a rival, so blind puts of that kind on one hot key take a round each.
A program that put the same value with a `ttl` in order to drop the adds must now say so.

**What is left.** An expiry that an earlier build set has no such row, so its first extension must repeat the adds.

**Test.** `ExtendedExpiryTest`, which took over from an expected failure, and the extension cases of `ReservationsTest`, `reservations.test.ts` and `test_reservations.py`.
