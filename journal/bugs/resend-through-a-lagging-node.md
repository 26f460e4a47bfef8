# An unchanged resend was called other content

**How it showed.** A tester committed a transaction in a collection that had just been dropped and created again, and resent it through a follower that had been paused meanwhile. It got `ALREADY_EXISTS`.

**Cause.** A fingerprint covers the numbers of groups, and that node bound the name to the old one.

**Fix.** The ledger's answer lists the first transaction's groups, and the node already fetches a catalog that can name them. If one has succeeded a group that this call used, the answer is `UNAVAILABLE`, as for a read, and the next resend gets the outcome. It costs no message. Fetching the catalog before every `ALREADY_EXISTS` would have made that error need the directory.

**Test.** `DropTest.aNodeThatHasNotHeardOfADropDoesNotCallAResendOtherContent`.
