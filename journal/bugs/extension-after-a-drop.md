# After a drop, an extension was lost for good

**How it showed.** A tester dropped the collection that a key's expiry added to, and extended the key with the adds that a read showed: none. With the key's leader 200 ms behind the directory, that was lost as `EXPIRY_PENDING`, which is final.

**Cause.** The read hid the add by the gateway's catalog, and the leader counted it by its own.

**Fix.** Before a leader refuses a write for an add to another collection, it fetches the catalog and judges the part again. If the directory is silent for 2 s, the loss is `BUSY`.

**Cost.** One round of the directory for each such refusal, and nothing for a write that passes. While the directory has no majority, a write that would be refused gets `BUSY`. Sending the gateway's version with each part would have changed the wire format of every booking.

**Test.** `FinalRefusalsTest.anAddToACollectionWhoseDropTheLeaderHadNotHeardOfRefusesNothing` and `aLeaderThatCannotTell…`.
