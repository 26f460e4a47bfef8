# An expiry's add went to a dropped namesake

**How it showed.** A tester paused a follower while a collection was dropped and created again, and then put a key through it whose expiry added to that name. The put committed and the key expired, but the balance stayed 0.

**Cause.** The gateway binds names to groups by its own catalog. A dropped group refuses a part, but nobody asked the groups that only a timer named. The lapse then left the add out, as it must for a dropped collection.

**Fix.** `ExpiryTargets` sends an empty read to each such group before the submit. If one is dropped, or silent for 250 ms, the call is planned again with the directory's catalog. Either answer will do.

**Cost.** One round more for a put whose expiry adds to a collection in which its transaction has no part. A reservation that takes its amount in the same transaction has that part, and waits for nothing. If neither that collection nor the directory answers, the put is `UNAVAILABLE`.

**Not chosen.** A part of checks in each such collection would change outcomes and stored fingerprints, and stop the put while that collection is down. A lease on the catalog would stop bookings while the directory is down.

**Left.** A read through a lagging node can still show an add to a collection that has just been dropped. A program that repeats the add then names the new collection, as it would had its read come just before the drop. That was [mended later](lagging-node-shows-a-dropped-add.md).

**Test.** `DropTest.aNodeThatHasNotHeardOfADropBindsAnExpiryToTheNewCollection`, and `anExpiryMayAddToACollectionThatIsSilent…` for the two ways to confirm.
