# A busy cluster's log outran a copy, again and again

**How it showed.** With a copy of 24 MB at 1 MiB a second and 4 MiB of pinned log, an emptied node's copy began again 17 times in two minutes, and nothing was logged.
With the defaults that is a collection of 14 GB at the peak load.

**Cause.** A copy ends once its sender's shared log has grown by `--pinned-log`, and the next ran at the same rate.

**Fix.** The rate gives way first. A copy ignores `--copy-rate` once half of that log is used, and from its start if the last was outrun. The sender logs a warning.

**Test.** `OutrunCopyTest.aCopyFinishesAlthoughTheLogWouldOutrunItsRate` fails without it.

**Cost.** Such a copy takes as much of the disk and the network as one page at a time can, beside the bookings. That was not measured.

**Then the writers give way.** A copy that was too slow even at full speed still never ended. An unbounded log would fill the sender's disk, and writing the group's own entries again
at the log's head would not help a hot collection. So from the same half on, `LogRation` lets the free share fall only in inverse proportion to the time, and the sender's members ask their leaders to pause whenever the log is ahead of that.
It goes on until the receiver takes entries, or the log would be trimmed while the copy is installed. Four more tests in `OutrunCopyTest`.

A first try slowed only a copy that had been outrun, to half the rate of the last. The collection grew with each wasted attempt, and the third had not ended after three minutes.

**What that cost.** One more message between members, in wire version 6. During such a copy, commits and reads in every group of the sender wait up to a second for each round. A receiver that is slow and not dead can keep that up until its copy ends.
A leader appends for a tick between two pauses, so that no node can stop a group. With a bounded log, that leaves a limit: a copy is still outrun if even those ticks fill the log, and the sender says so.

**A second reading.** By reading. The README's cure, a larger `--pinned-log`, had been undone by [the limit on the log's index](log-index.md). That is fixed.

**Seen to fail again,** by a second reader. Of the nine cases of `OutrunCopyTest`, eight fail without the pauses, and six if the rate does not give way. The two `aCopyFinishes…` are among those six.

## Attempts for a receiver whose log is slow

Writers [do not pause](pause-for-a-sick-receiver.md) for such a receiver. [A patch](../experiments/waits/pause-for-a-slow-log.patch) has three ways to make them. These are twelve simulated minutes of the known issue's scene, for two seeds.

| The writers pause | Copies that arrived | Entries behind at the end | Commits in the worst minute | Minutes under half the usual 3,300 |
| --- | --- | --- | --- | --- |
| Never, as now | 0, 0 | 43,002, 42,892 | 3,196, 3,208 | 0, 0 |
| Always | 2, 1 | 156, 72 | 217, 288 | 8, 1 |
| Once a copy has been outrun | 1, 1 | 127, 122 | 491, 228 | 3, 3 |
| While the sender is reading a page | 2, 2 | 5,816, 132 | 214, 227 | 9, 8 |

The second mends the issue. **It was not kept,** because one slow disk then takes up to 93% of the commits of four sound nodes for minutes, which is the bug that ending those pauses had mended.
With a bounded log there is no third way: what is written during a copy must fit the pinned log, so either the writers slow down or the copy begins again. Sending the entries along with the pages would lift that bound, but they would go to the very log that is slow.
