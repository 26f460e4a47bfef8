# A drain waited eleven minutes for a node that had caught up

**How it showed.** The simulator's seed 56000560, at `0b2b98cf`, waited in vain until the kept voters left. Node 11 was restarted during a move, and was recorded as unaware beside a dead node.
It caught up, was drained, and was switched off six seconds after the record. The next drain in that group then waited for both nodes' leases. Nothing was lost.

**Cause.** The directory lets [witnesses](one-unaware-voter.md) go when the unaware node reports that it has saved the record. The record waited up to 5 s for a flush, and the report up to 5 s more. A drain can be faster.

**Fix.** A node flushes a record that keeps witnesses on its account after 200 ms of quiet, and reports that at its next glance (`Reporter.owesWord`). The directory's rule is the same.
The extra report is sent only if each log in which the node votes shows all the members that the catalog wants, which is more than a periodic report needs.

**Test.** `FormerClusterTest.norDoTheyIfThatOneIsDrainedAndSwitchedOffAtOnce` failed before in two of its three seeds. Seed 56000560 passes with the fix switched on from its 690th second, so that it plays the same faults.

**Cost.** A node that has missed a move flushes its store, and reports, once more for each batch of such records. No format has changed.
One that is switched off before that report, or whose report is lost, still costs the documented wait.
