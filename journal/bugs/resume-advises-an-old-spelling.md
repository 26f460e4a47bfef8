# `resume` advised the spelling of an old disk

**Who found it.** A tester of `resume`.

**How it showed.** Drained machines joined anew as `localhost` where they had been `127.0.0.1`. Old disks were restored. `resume` refused the true list, but said to write the old spelling, which started a former cluster.

**Cause.** The advice came from the node, whose disk is the thing in doubt. And the rule against reused addresses compared them letter by letter.

**Fix.** The refusal offers no entry, and says to start the listed node. A join or a replacement is refused if its API address differs from an earlier one only by case, a final dot, or the name for loopback.

**What remains.** The directory asks no name server, so a machine can still join under another DNS name, and a member can move to another spelling. The true list is refused then too. Only a list that is changed to match the old disks passes.

**Tests.** `ListedNodeTest`, `ReusedAddressesTest`.
