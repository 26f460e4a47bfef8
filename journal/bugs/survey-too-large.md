# A node with many contended collections was shown as not answering

**How it showed.** In [a review of every message](../message-sizes.md). A node's answer to a survey lists five contended keys, of up to 120 characters, for each group that it leads, and a delegate joins the answers of 32 nodes.
From about 7,000 such collections on it could pass 16 MiB, and was dropped. The console and `status` then missed sound nodes. Bookings were not affected.

**The fix.** An answer keeps the keys of its 1,000 most contended groups.

**Test.** `OverviewCollectorTest.aNodeWithThousandsOfContendedCollectionsIsStillHeard` missed that node before. It was not shown on real nodes.

**Cost.** Beyond that many, the console can show a collection's conflicts without their keys.
