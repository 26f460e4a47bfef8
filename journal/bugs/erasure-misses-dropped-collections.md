# An erasure left the values of dropped collections

**Who found it.** A tester, who followed the manual.

**How it showed.** A collection was copied with `restore --collection`, the copy was dropped, and the original was erased. The command said that no node had an old value, and all five stores had one. The copy could not be erased, since it was dropped. A dropped collection of the same name kept its values too.

**The cause.** A dropped collection keeps its rows for as long as the feed may name them, which can be over a day. An erasure knew only the live collection of its name, and began with transactions, which a dropped one refuses.

**The fix.** From cluster version 17, an erasure is also logged in every dropped collection of its name. If the name is not in use, the operator creates it again first, and the refusal says so. Each replica sweeps the history, and then deletes the keys itself. For a group that has been removed, the erasure waits until no node has a replica. The command says that a copy needs an erasure of its own.

**Rejected.** Nothing records which collection a copy came from. Erasing the prefixes in every dropped collection would take unrelated keys from backups that have yet to copy them. Waiting for the removal would take over a day.

A first version needed no live collection. A tester showed that it then left no mark, so `restore --collection` from an earlier backup brought the value back. To create and drop a collection unasked could drop one that an application had just created.

**What is left.** Each dropped collection has the ledger sweep its closed partials once more, so only the last 20 of those that are already removed are taken.

**The tests.** `ErasureTest.aDroppedCollectionThatTheFeedStillNeedsLosesTheValuesToo` and `itEndsThoughANamesakeHasBeenRemoved`.
