# `outcome` called a hidden lost repair unseen

**Found by** the tester of [the fix that caused it](hidden-lost-repair-blocks.md).

**How it showed.** With a token that may not see the lost `b~repair`, `landfall outcome` said that the ledger had not seen it and that it might still arrive, and exited with 6.

**The cause.** In all three clients, `fate` took any error with a fate for an unknown or expired ID. The refusal to show a lost repair had just gained one.

**The fix.** `fate` raises that refusal, as for any hidden loss. Only a repair that fails, and `partials repair` of an expired partial, still use the fate in it: they ask whether any attempt has landed.

**Cost.** None.

**Test.** `LandfallTest.theFateOfAHiddenLostRepairIsRefused`, and its namesakes for Node.js and Python. A case of `retry-cases.json` guards the repair that fails.
