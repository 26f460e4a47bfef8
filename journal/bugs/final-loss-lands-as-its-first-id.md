# An undone or sold-out name landed as its unused first ID

**Found by** a developer, who left it as a known issue.

**How it showed.** A caller that numbered attempts by hand sent `N~2`, which was sold out or later undone. `N` had never reached the ledger. A later `transact` began at `N`, and committed.

**The cause.** The [final loss](give-up-declines-an-undone-name.md) was only advice, which comes with a loss. An unused ID meets none.

**The fix.** The ledger loses a new attempt as `OTHER_ATTEMPT` if its number is below the final loss's. Every client then follows the fate to that loss. `nextId` still lands, also where it is a gap below the highest number. Repairs are as before.

**Not chosen.** A lookup before each first attempt costs every booking a call, and races. A flag on the submit would leave out older clients and HTTP.

**Cost.** A late first attempt no longer lands after a second was sold out.

**Test.** `FinalLossTest`. Its sold-out case was an expected failure before.
