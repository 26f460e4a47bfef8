# A lagging node showed an add to a collection that had been dropped

**Found by** the developer who mended [the same lag for puts](expiry-adds-to-a-dropped-namesake.md).

**How it showed.** A collection was dropped and created again. A read through a node that had not heard still showed a key's expiry as adding to that name. A program that then extended or released the key credited the new collection.

**Cause.** The gateway left out the adds to dropped collections by its own catalog.

**Fix.** A read or a scan that would show an add to another collection first has that collection or the directory confirm it, by the `ExpiryTargets` that puts use. A `local` scan may lag anyway, and does not ask.

| Not chosen | Why |
| --- | --- |
| The key's leader refuses an extension whose add has moved to a namesake | A program may mean just that, and a release is a plain add, which no leader can tell from any other |
| Trust a catalog that is less than a second old, and free a name only after two | A clock would decide what is true |

**Cost.** One round more for such a read, and so for `confirm` and `release` of a reservation whose counter is in another collection. It takes 250 ms more while that collection is silent, and is `UNAVAILABLE` if the directory is silent too. Other reads ask nothing.
A program that reads before the drop, and writes after the name is in use again, still names the new collection. That read was true when it was made.

**Test.** `DropTest.aNodeThatHasNotHeardOfADropShowsNoAddToThatCollection`, and `anExpiryMayAddToACollectionThatIsSilent…`.
