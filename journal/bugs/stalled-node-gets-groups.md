# The directory moved groups to a node whose disk hung, and never replaced it

**How it showed.** A review of [where being heard stands for being useful](../sick-nodes.md) found it, and the simulator showed it. With one of seven nodes' logs hung, the drain of another node never ended.
It said that it was waiting for copies. And the hung node kept its groups however long `--replace-after` had passed, so they could take one failure fewer for good.

**The cause.** The directory knows a node by its reports, and a report needs no disk.

**The fix.** A node that has [stalled](stalled-store.md) does not report. Every rule for a silent node then applies: drains pass it over, new collections avoid it, and in time it becomes `ABSENT`.
So does the rule for an outage, so nothing is moved if many stall at once. A drain that has no other node to take names the stalled one.

**The tests.** `SickNodePlacementTest`, in which the drain beside a hung log and the replacement of both kinds of hung disk fail without it, and `DrainWatchTest.itAlsoNamesANodeWhoseDiskHasStalled`.

**The cost.** A group whose leader has stalled and has no successor reports no step of a move until the stall is over. No message changed.

## A node that nobody can call

**How it showed.** The simulator, once it had [a firewall](../sick-nodes.md#the-checks). A node that could call its peers, and could not be called, went on reporting. It held up a drain and kept its groups in the same way.

**The fix.** A node does not report once it has heard from no peer for 10 s. It goes by the answers about the clock, which four peers give each second, and by the directory's reminders.
Those go to every silent node, so a sound node whose four peers are dead soon reports again.

**The test.** Both of `SickNodePlacementTest`'s fail for `DEAF` without it.

**The cost.** Such a sound node is taken for silent for a moment in each half minute, by reading. A node that some peers can call and others cannot is still taken for sound.
That held a drain up, which [is mended too](unreached-newcomer.md).
