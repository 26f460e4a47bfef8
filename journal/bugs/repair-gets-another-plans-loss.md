# A repair was told the loss of another plan

**Found by** a tester of the clients and connectors.

**How it showed.** A redo was sold out. While one worker drafted its credit note, another gave up, which resolved the next ID. The credit note never ran, but was answered `OUT_OF_BOUNDS`, and the partial stayed open.

**The cause.** [An earlier fix](resolve-revives-a-sold-out-name.md) let a resolved ID go by the last attempt that ran. A booking's attempts are one request, but a repair's may be different plans.
In the same way, a late answer went by a rival's later loss, and a repair that gave up or ran out of time reported a rival's loss of its ID.

**The fix.** A repair's only [final loss](give-up-declines-an-undone-name.md) is `PARTIAL_CLOSED`. Otherwise each attempt goes by its own reason, and the clients walk past every loss that is not theirs.

**Cost.** None.

**Test.** `FinalLossTest.aRepairGoesByItsOwnLossAlone`, and two cases of `retry-cases.json`.
