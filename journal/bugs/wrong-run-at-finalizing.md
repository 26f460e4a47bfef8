# A `transact` that spanned the finalizing of version 16 was told of the wrong run

**Found by** a tester's [reading](../waiting-room.md#a-testers-reading).

**How it showed.** A run that was marked `contended` landed before the cluster had a waiting room. A resend of its finish, after finalizing, was told to run again as the same attempt. The caller took the first run's commit for the second's.

**Cause.** The two versions disagree about what the mark means, and a finish does not say when it was first sent.

**Fix.** Before such a run is repeated, the node resolves its attempt. If a copy has landed, that is the answer. Otherwise none can.
It does so only in a cluster that was formed before version 16, and only for five minutes and the caller's remaining time from when this node first meets such a run with the room in force. A restart begins that anew.

Having `finalize` wait would need a bound on every client's deadline. A new mark would be lost on the clients that echo only the old one.

**Cost.** During that time, each contended run takes one write to the ledger, and the next attempt's number.

**Test.** `CopiesOfAFinishTest.aContendedRunThatLandedBeforeTheRoomsVersionIsNotRunAgainAfterIt`.
