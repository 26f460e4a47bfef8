# A busy cluster's log outran a copy, again and again

**How it showed.** With a copy of 24 MB at 1 MiB a second and 4 MiB of pinned log, an emptied node's copy began again 17 times in two minutes, and nothing was logged.
With the defaults that is a collection of 14 GB at the peak load.

**Cause.** A copy ends once its sender's shared log has grown by `--pinned-log`, and the next ran at the same rate.

**Fix.** The rate gives way first. A copy ignores `--copy-rate` once half of that log is used, and from its start if the last was outrun. The sender logs a warning.

**Test.** `OutrunCopyTest.aCopyFinishesAlthoughTheLogWouldOutrunItsRate` fails without it.

**Cost.** Such a copy takes as much of the disk and the network as one page at a time can, beside the bookings. That was not measured.

**Left.** A copy that is too slow even then never ends, which the README lists, and the other test there is expected to fail. An unbounded log would fill the sender's disk.
Writing the group's own entries again at the log's head would not help a hot collection, whose entries are much of the log. Only slowing the writers would do, and that was not built.

**A second reading.** By reading. The README's cure, a larger `--pinned-log`, had been undone by [the limit on the log's index](bug-log-index.md). That is fixed.
