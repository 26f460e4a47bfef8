# A retired node took a token after `token revoke` had succeeded

**How it showed.** A tester revoked a token just after a drain. The drained node had not heard that it was retired, and committed that token's write. Long after its drain, it still gave the token
a status, an overview and `proceed-without`, for up to 5 s after each revocation.

**The cause.** `token revoke` left out retired nodes. [The first fix](retired-node-takes-orders.md) had them refuse orders, which missed both cases, and wrote the exception into the manual.

**The fix.** Once the members have answered, the command asks each retired node that still answers under its ID and its cluster's name, and names it if it does not confirm. Such a node fetches the catalog, and confirms once
the revocation is on its disk. It still records none itself, or a revoked token could revoke others through it. The exception is out of the manual.

**Tests.** `RevokeTest`, and `RetiredNodeTest.aRetiredNodeConfirmsARevocationThatAMemberHasRecorded`. Both fail without the fix.

**Cost.** The command takes 5 s longer if a retired node's address drops packets, and fails while a retired node runs that cannot reach the directory. Stop that node.

A retired node that does not answer is not named, or the command would fail for ever. If it comes back, it is like any node that was cut off.
