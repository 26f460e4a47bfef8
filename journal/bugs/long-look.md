# Growing a cluster froze the directory's leaders

**How it showed.** Five nodes with 4,000 collections became ten. No group moved, and each leader of the directory froze for seconds and lost its term.

**The cause.** One look bound half of all groups to the new cell, and weighed every group for each choice. It outlasted an election, so it was never logged.

**The fix.** `Bindings` weighs at most 40,000 groups in a look. Choosing members and levelling a cell had the same defect for [very large cells](small-zone.md), and are bounded too.

**Tests.** `BoundedLookTest` and `GroupScannerTest`.

**Cost.** Large changes are decided over several looks, which is still faster than groups are copied.

**A second reading.** With 1,000 nodes in one cell and 15,000 collections, some of them hot, a period took at most 0.4 s of processor time through a join, a death and a drain. Nothing was changed.
