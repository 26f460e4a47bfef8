# A named node's warning of lost writes was missing, or ended at a restart

**Who found it.** [A second reading](named-node-deletes-last-copy.md) had listed the gaps. A tester who followed up such leads showed the first on real nodes, 2 of 2.

**How it showed.** `proceed-without` beside two restored disks lost an atomic write, which is beyond the promise. The named node returned with the last copy, and `status` warned of nothing.

| Cause | Fix |
| --- | --- |
| Only a later entry records a commit, and the node warned only of entries that it knew to be committed | It also warns, in milder words, when its last entries are dropped |
| A member told an order's term by its distance from its own. Two orders on the same old disks leap about equally far, so it kept no copy and said nothing | A leap is recorded with the term that it reached. Two leaps are rivals if the higher did not begin after the lower |
| The warning was a counter in memory | It is a file in the data folder, written before the entries go. `status`, a metric and an alert show it until someone deletes the file |

**What we tried.** We looked for evidence that would tell a confirmed last entry from one that nobody else got. There is none: a leader sends while it syncs, so any one member can rightly be the only holder.

**Cost.** The milder warning also follows a harmless order under load. The first warning of each kind makes its loop wait for an fsync. A leap that an earlier format recorded has no term, and so has no rivals.

**Tests.** In `LostDisksTest`: `aNamedNodeKeepsItsCopyBeforeALeaderReplacesItsLastEntry`, `aNamedNodeThatWasReplacedWarnsOfItsLastEntry` and `aSecondOrderOnDisksFromBeforeTheFirst…`. Also `LossWarningFilesTest`.
