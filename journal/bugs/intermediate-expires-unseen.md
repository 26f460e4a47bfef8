# An intermediate certificate expired unseen

**How it showed.** Nodes had certificates of two years from an intermediate authority that ended in a minute. The metric said 730 days, the log said nothing, and a minute later every client was shut out.

**The cause.** Only the first certificate of `node.crt` was looked at, and the log only at the start.

**The fix.** `ChainEnd` is the earliest end among all of `node.crt` and the authorities above it in `ca.crt`. The metric reports it. From 30 days before, `status` names the node, and the log names the certificate each day.
A node that cannot start names the certificate that ended, where it used to say "validity check failed".

**Not chosen.** The earliest end in all of `ca.crt` would raise a false alarm while one authority replaces another. The JDK's own path leaves out the root, whose end it ignores, but OpenSSL does not, so curl and Node.js would be shut out with no warning.
For the same reason a node whose root has ended still starts: its peers and Java clients accept it.

**What is left.** A node cannot see the `ca.crt` that a client holds.

**The tests.** `ChainExpiryTest`, of which five of six failed before, and `SickNodeStatusTest`.
