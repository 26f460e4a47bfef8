# A key that was removed from `tokens.pub` counted until a restart

**Found by** a developer, who left it as a known issue.

**How it showed.** After an operator had removed a leaked key, a running node still took its tokens, also new ones.

**The cause.** The file was read once. Reading it again was not enough, since open sessions and the cache of checked tokens outlive the check of a signature.

**The fix.** The node reads it with its certificates, and before them, so that a half-made renewal cannot hold it up. A checked token remembers its key, which is looked for wherever a revocation is.
A file that cannot be read or holds no key may be half written, so the node keeps its keys and warns.

**Cost.** One more small file is read at each look, and each call searches a list of one or two keys.

**Test.** `AuthorityTest`, which had it as an expected failure, and `TokenChecksTest`.
