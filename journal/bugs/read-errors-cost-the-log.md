# A start during read errors set an intact log aside

- **Found by:** a tester of the [fix for tables](read-errors-ended-the-cluster.md).
- **Symptom:** three nodes started while every read in `log/` failed for 20 s. They renamed their segments `*.damaged`, and every group refused work for good.
- **Cause:** a sector that failed for 2.5 s was read as zeros, whatever the rest of the disk did.
- **Fix:** it is given as zeros only if `log/NEWEST` can then be read, and the sector fails again after that. If `NEWEST` fails too, the read throws. The node stops with its segments in place, and its supervisor starts it again.
- **Not chosen:** stopping at every read error. One bad sector would then need an operator, where it now heals from peers.
- **Cost:** if a segment and `NEWEST` both have lasting bad sectors, starts and `export` fail until the operator deletes `NEWEST`, as the message says. A bad sector is tried twice more.
- **Tests:** `aDiskThatFailsOtherReadsTooIsNotDamage` and `anOutageThatEndsJustAsTheDiskIsCheckedIsNotDamage`, in `FileReadRetriesTest`.

## Still open

Passing errors still count as damage if they spare `NEWEST`, if that is absent or cannot be dropped from the page cache, or if they fail the opening or renaming of a segment.
One node cannot tell those from bad sectors. The full fix is that of the tables: keep the segments, count as lost, and read them again until peers confirm a copy.
That was not tried, for lack of time: a replay happens once, and new blocks take the positions of those that it could not read.
`FileReadRetriesTest.knownIssueAPassingErrorOfSegmentsAloneIsTakenForDamage` shows the first case.
