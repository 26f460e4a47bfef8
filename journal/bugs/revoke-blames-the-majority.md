# `token revoke` blamed the majority for one node's store

**How it showed.** A tester hung a retired node's store. `token revoke` rightly failed, but said of that node that "no majority answered in time".

**The cause.** A revocation is recorded by the directory and then saved by the node, and one message stood for both being late.

**The fix.** A node that already knows of the revocation says that it could not confirm having saved it.

**Test.** `HttpApiTest.aRevocationThatIsKnownAndNotYetSavedIsNotBlamedOnTheMajority`, which fails without the fix.

**Cost.** None.
