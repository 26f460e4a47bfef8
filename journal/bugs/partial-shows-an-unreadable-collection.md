# A partial showed a key of a collection that the token may not read

**How it showed.** A tester of the operator's tools gave a missing put an add on expiry in `payroll`. A token with only `read:shop-` got its key and amount from the lookup, the list and the feed.

**Cause.** `Permissions.mayInAll` looked only at the parts' own collections.

**Fix.** It counts those of the adds too. Leaving the adds out of the answer would have let `redo` put the key again without them. The cost is that such a token no longer sees that partial.

**Test.** `PermissionsTest.thatIncludesThoseThatAMissingPutWouldAddToOnExpiry`.
