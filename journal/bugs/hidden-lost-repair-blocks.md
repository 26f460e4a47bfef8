# A lost repair that a worker could not see blocked it for good

**Found by** a tester, as a lead.

**How it showed.** By reading: after an operator's repair in another collection was lost, each repair by a restricted worker ended in `PERMISSION_DENIED`, and the partial stayed open.

**The cause.** A repair looks up each attempt until it finds a free ID, and the refusal did not say whether that attempt was lost.

**The fix.** The refusal to show a lost repair carries the name's fate, cut down as for any lookup of an unused attempt. The clients and `partials repair` then go on to the next ID.
Going on after every refusal would loop until the deadline for a token that may look up nothing.

**Cost.** None. Older clients stay blocked.

**Test.** `PermissionsTest.aHiddenLostRepairGivesOnlyTheVisiblePartOfItsFate`, and a case of `retry-cases.json`.
