# Two seeds with more work than fits in a minute

**Found by** developers' runs of the simulator at `872e07d0`. Both seeds ran out of the checker's 60 s. Neither is a hang or a wrong answer. [The seeds with side loads are mended](#limits-that-grow-with-the-work). **A seed with small messages and cuts can still fail in the second way.**

To see how each ends, it was replayed at that commit with a longer wait, in a build that was then thrown away. Both then kept every promise. Both also pass at `f9d2a6a6`, which shows only that the seeds were reshuffled.

## Seed 950000000015: 28 moves, one at a time

**How it showed.** "Waited in vain until everything finishes by itself". Node 0 still held `ranges-1`, with six voters and no leader, although the group had removed it. That looks like a member that never learns of its removal, which was our wrong guess.

**Cause.** The seed allows one move to a node at a time, where the default is eight. Two nodes join and one is drained. A trace of the catalog shows 28 moves after the heal: 17 to node 5 for the drain, and then 11 to node 6. Each begins within 4.1 s of the one before, and none is repeated or undone. Node 0 had just been removed by the last, and a removed member finds that out only once it has missed its leader for a while.

No transaction or part was open when the wait began. The cluster is quiet after 62.1 s.

## Seed 30016: 645 pages of 256 bytes

**How it showed.** "Waited in vain until the cluster's stream reaches cut 56". Each page advanced by only about four entries.

**Cause.** The seed limits messages to 4 KiB, so a shard's page of its feed is full at 256 bytes, where a real node's is full at 1 MiB. The gateway asked for up to 1,000 entries each time, so its own estimate of a page's size, which we suspected first, played no part. The follower was about 2,500 entries behind, there is only one shard, and a page took 117 ms on average.

The follower reaches the cut after 74.8 s. Each of the 645 pages before the last moved its cursor.

## Proposed checks

Both checks give a fixed time to work whose amount the seed chooses. More patience would hide needless waits, such as [those of drains](drains-outlast-a-minute.md). These replacements have not been built. Each keeps the 60 s for any run that does not have the artificial limit, and for open transactions and parts in every run.

- **With one move at a time,** stop the clock only for a move that ends within 5 s and gives a node a group that it has not held since the heal. A stuck, slow or repeated move is charged in full.
- **With small messages,** stop the clock only for a page that comes within 1 s, and whose shard filled it to the limit. Any other page is charged in full. Also fail at once if the cursor goes back.

Each lets a run take longer in all than it may now, so somebody else should judge them, and try them on a planted stall.

## A third kind: copies at 32 KiB a second

Seed 2000000000001, which is one of `SimulationTest`'s, failed at `889af357` and at `873e1c66`. After a power cut, two drained nodes and two new ones all need copies, and the seed allows each node to send 32 KiB a second. With more patience it is quiet after 175 s, and keeps every promise. Some copy or move ended at least every 35 s, the longest wait being for the ledger's.

At first `CopyingTime` excused the time that the bytes sent must take at the seed's limit, and three minutes at most. That gave one wait more patience, and covered neither of the kinds above.

**Forty seeds from 2,000,000,000,000 show that this family was fragile before.** At `873e1c66`, only that seed failed. At `3d387ffe` two others did. One waited in vain in the same way. The other, 2000000000014, was no matter of patience: [an old copy of a removed group confirmed itself](removed-group-confirms-itself.md).

## Limits that grow with the work

The tight limits were drawn for about five small groups, so that faults would meet their copies and moves. The side loads came later, with about twenty groups and many times the data, and kept the same limits. That is the cause of the first and third kinds: the test set more work than its own limits allow in its own minute.

| Option | Verdict |
| --- | --- |
| Excuse copying and moving in every wait | More patience, with a rule for each wait |
| Lift the limits when the faults end | The best test, but a running node cannot change them, and a restart could hide what does not finish by itself |
| Wider limits for the seeds with side loads | Every wait has its plain 60 s again. But far fewer copies were cut off |
| **That, and an ambush of copies** | **Chosen.** Those seeds allow at least 256 KiB a second and four moves. Just after a copy begins, a fault may strike its sender or its receiver. `CopyingTime` is deleted |

| 60 seeds from 950,000,000,000 | Longest wait, s | Copies that a receiver gave up | Copies struck on purpose |
| --- | --- | --- | --- |
| Tight limits | 60 | 196 | 0 |
| Wider limits | 45 | 24 | 0 |
| With the ambush, at a later commit | 45 | 96 | 128 |

Each of those waits is for the groups to stop moving, and includes the 15 s of stillness that prove it. In 60 seeds from 2,000,000,000,000 the longest wait fell from 176 s to 30.
**What was lost:** those seeds draw no faults, so they get no ambush, and their receivers gave up 80 copies before and none now. The former members without side loads keep the tight limits.

## A disaster that took the directory

Seed 950000000035 ended in "a group with at most two bad disks refuses", in the same runs. Old disks had been put back on three members of the directory, which rightly refused. Three other groups had the same members, whose disks were good enough for them, but had been rebooted. [Such a group waits for the directory](../../docs/concepts/not-promised.md), so the check asked for more than is promised.
It now leaves out a group with three struck members while the directory itself has three bad disks. It asks the same as before in every other case.
