# Why 100,000 seeds missed six defects

An outside review of `5963baa` made stock nodes lose or deny confirmed writes in five ways, and gave one term two leaders
in a sixth. [The simulator](simulation.md) had run more than 100,000 seeds on that code.

## Why

No defect was hidden by bad luck. The simulator could not reach five of them at all.

| Defect | What kept the simulator from it |
| --- | --- |
| A wiped node votes | Its loop had one queue. The real one has two, so a loop's own task overtakes those of other threads. |
| `proceed-without` wipes whole nodes | No seed used the command. |
| A node moves back to its old folder | A node was one machine for ever, and no two processes could share an ID. |
| A ghost cluster | Nodes were handed their identities, and reached each other by ID and not by address. Founders were never all gone. |
| A cell restarts empty | No seed went beyond two bad disks, and few had a second cell. |
| Two leaders after a promotion | It could happen, but takes seven coincidences. |

There was also a gap in the judging. A member that forgets does harm only while nobody else who knows is there, and the
checker saw only harm that reached a client.

## What changed

**The parts have written contracts.** We read `NettyLoop`, `RocksStore` and `RealDisk` for every freedom that they have,
wrote those into `Loop`, `Store` and `Disk`, and gave them to the simulated parts:

- A loop's own tasks, its timers and its sockets overtake other threads' tasks. Other threads may only call `execute`.
- A store's future may be complete on return, so that its callback overtakes earlier ones. An import is visible before it
  is durable. A write does not see itself. Rows rot.
- A disk keeps any subset of a folder's unsynced changes, a failing write gets part of the way, and a closed file fails.

One set of tests runs on both. Three of them run a race 600 times on the real part and 20,000 times on the simulated one,
and require the second to show every result of the first. Six of the tests fail on the old simulator.

**A process starts as a real one does.** It is told only its addresses. `NodeStartup`, `Membership`, `DataFolder` and
`Handshakes` are the production classes, which we moved out of `NodeProcess` and `NettyNetwork` for this. A start can fail
after any step, and connections take time to open and to prove silent.

**Clusters are larger and grow old.** Half have five nodes, a fifth six to nine, and the rest 10 to 30 in two to six cells.
An operator joins, drains, cancels, replaces, proceeds without, moves folders away and back, starts a node twice, restarts
retired machines and reuses their addresses. In about one seed in nine it goes on until no founder is left, and the faults
then begin again. It obeys the manual: `FaultBudget` knows the truth about every disk.

**Three ambushes aim at one group.** The main one has three members commit alone, swaps two of them for the other two, and
strikes the one that is in both majorities.

**One seed in seven ends in a disaster:** three to five empty disks, an empty cell, three or four old disks, or rot in three
or four stores. The cluster may refuse if its status says for whom it waits. The operator then puts the disks back or
proceeds without them, and the cluster must recover in full. We first meant to judge such runs without a final state. Mending
the cluster is simpler and stricter, since the checker can then judge every answer that was given meanwhile.

**Every status is checked,** for one leader in a term, and for a member that counts in a lower term than it once saved.

## On the old code

Commit `3d7746b` is `5963baa` with this simulator, as it stood before the recovery code was redesigned.

```
git checkout 3d7746b
./landfall simulate --seeds 10000       # 524 fail
./landfall simulate --seed 284 --verbose
```

| Defect | Seeds of 10,000 | Such as | Seen as |
| --- | --- | --- | --- |
| A wiped node votes | 74 | 284, 311 | a member counts in term 0 |
| `proceed-without` wipes whole nodes | 129 | 158, 4134 | a group stops for good; in 4134, an outcome is forgotten |
| A node moves back | 14 | 576, 8107 | two leaders in a term, or a node halts on a forked log |
| A ghost cluster | 71 | 103, 616 | retired machines count again, or a wiped node never finds the cluster |
| Most of a group's disks, or a cell, restart empty | 116 | 582, 578 | committed IDs are lost, or a member counts in an early term |
| Two leaders after a promotion | **0** | | |

A seed is counted if that defect's path was the only one taken, as seen by temporary counters that did not change the run.
We looked at one or two seeds of each row, not all. Another 76 seeds took several of the paths. In 36, rot in the stores of three
to five nodes wiped whole groups, which the review had found only by reading. Eight took none: in the one that we read,
a new founder that had never run was taken for a third lost disk.

**We knew the defects when we wrote the faults,** so this shows that the gap is closed, not that no other is open. No fault
names a defect, but each of the five needs a fault that we added with it in mind.

**The sixth is not found.** A promotion must reach only the newcomer. It must win a pre-vote, and then get the old leader's
vote alone. That disk must be wiped and confirmed, the others must elect a leader in the same term, and the delayed requests
must then win too. `SCRAMBLE` redraws a group's links while its members change, which can do each of these, but did not do
all in a row. `TwoLeadersTest` and [the model](trust.md) cover it.

**The first is found only by the check on statuses.** Before that check, 4,000 seeds took its path 72 times, and no client
saw harm from it alone.

## On the new code

The seeds, and the tests around them, found [ten defects](bugs/README.md#found-by-the-larger-simulator-in-the-new-recovery-code) in the
redesigned code. One lost confirmed writes. We did not reach 100,000 seeds on one commit: the machine was shared, and the code
kept changing. Three campaigns:

| Code | Seeds | Failed |
| --- | --- | --- |
| `ab552de` | about 15,000 from 1,010,000 | 1021039 lost confirmed writes. In 1021110 the simulator spoiled a third disk, and the cluster rightly refused. |
| `5a882ec`, with the fixes for those | 8,615 from 1,100,000 | In 1102282 the simulated operator trusted a stale status, and never replaced its dead node. |
| `9fee82a` | 25,070 from 1,200,000 | In 1206230 the simulator never restarted a node that it had killed. |

All four causes are fixed, and each seed passes with its fix. In the last campaign about 3,700 seeds had a disaster, 2,500
outlived their founders, and 274 ended waiting for the operator. A seed took 0.29 s of processor time.

Then recovery changed again, after its second hostile reading:

| Code | Seeds | Failed |
| --- | --- | --- |
| `5b32c0f` | 5,742 from 1,300,000 | None. |
| `42503bc` | 13,004 from 2,000,000 | 2002247, which is fixed, and **2001911, which still fails.** |
| `1d16590`, with that fix | 30,654 from 2,100,000 | **2111892 and 2115573, which still fail,** and do so without that fix too. |

**Seed 2002247: a removed member never stopped.** It held a change of members at index 43 from term 2 that was never
committed, and term 3 had removed it at index 41. It took its own change for the later one, so it probed for ever. No answer
was wrong, but its node reported a moving group from then on. It now also leaves once a member with no later change has
applied past the end of its copy. A hostile reader showed that the first version of that could delete the last copy of a
history that a majority of old disks had lost, so such a copy is set aside. The reader also found two comparisons that a crash
in the middle of a snapshot could upset. Those three were read and not reproduced. The defect itself has a test in
`GroupsTest`, which fails without the fix.

**Seed 2001911: a member of the directory counted in term 1, after term 5.** Four disks were put back from before node 0 was
replaced by node 5, and the retired node 0 was running too. So all five members of the old configuration answered, and the
cold start did not wait for node 5, the only one that knew better. Three of the four nodes had been emptied and had caught up
in between. From the trace, this is [the gap that the second hostile reading left](trust.md#a-second-hostile-reading): a later
run on another disk is no evidence. It is beyond the promised faults, but the simulator asks for the truth or a refusal, and
we have not excused it. To mend it, fences must record that a run was confirmed. [They now do.](old-copies.md)

**Seeds 2111892 and 2115573: a group refuses, although the simulator counts only two bad disks.** In both, the store of a third
node had rotted earlier, the node later lost power, and its member came back with nothing applied and counted as having lost
data. Neither run got as far as judging its history. We have not found the cause. Either a node reports that it has recovered
before that is durable, which would be a defect within the promised faults, or the simulator forgets a bad disk too soon.
It was a defect: a power cut undid the move of `salvaging/`, and the node then deleted its good state. That is mended, and
[the next campaign](old-copies.md#the-campaigns) has a page of its own.

The eight scripts of the outside review each passed three times at `54494ff`.

## What we got wrong

- The check on terms first counted a term that a member had only in memory, and then a folder that resumes on its old machine.
  Both may rightly go back: the first was never promised to anyone, and the second is fenced by its peers.
- The operator's rules took several tries. A dead node's bad disk must still count. So must a named node's, since it may
  return before its group has acted. An older run looks sound until it meets a peer that knows better.
- Putting disks back is itself a disaster for a group that has moved onto the new ones. Such a seed ends with the cluster
  waiting, and only the promises that need no final state are judged.

## Two tests of time

`aLeaderCountsADiskThatIsNeverIdle` and `SlowRoundsTest` had been loosened. We tried these on 96 and 16 seeds:

| | Busy disk: mean of the medians | Seeds over 200 ms | Slow rounds: p99 |
| --- | --- | --- | --- |
| As it was | 169 ms | 12 | 436 to 440 ms |
| Count each entry as it becomes durable | 165 ms | 9 | 436 to 440 ms |
| 128 rounds in flight | 172 ms | 12 | 436 to 440 ms |
| All groups start rounds on one stroke | 170 ms | 15 | 435 to 439 ms |
| **Report a batch in the task that synced it** | **138 ms** | **1** | **433 to 438 ms** |
| That, and no pace at all | 133 ms | 1 | 430 to 434 ms |
| That, with the pace, and loops that never wait for a core | 129 ms | 0 | 427 to 431 ms |

We kept the one in bold. It removes a hand-over between two tasks that existed only so that a simulation could crash
there, and a crash before the sync reaches the same states. **Most of its gain is only in the simulation,** which charges each
task of the log's writer as a visit to the disk. On a real disk it saves microseconds.

So each seed of the first test is asserted again. But one run in a hundred is over the limit, so any change to the messages
has about one chance in eight of failing it. 435 ms could not be restored: the test's own delays take 30 to 34 of its 35 ms.

## What it still cannot see

- **What no system can.** If every member that held an entry is rolled back and rebooted, nobody remembers the entry. So a
  disaster of old disks leaves one member that holds everything, and at most two retired machines start from disks that do not know
  that they were retired. With three, a seed did form a second cluster.
  [The manual](../docs/operating/failures.md#more-than-two-bad-disks) says so too.
- `proceed-without` where the manual says that it can lose data. `ProceedWithoutFaultsTest` covers that.
- Races within a task. Threads take turns only between tasks, so a missing lock goes unseen.
- RocksDB's files, `Salvage`, the lock on the folder, TLS and tokens. `Connection` imitates `Link`, with no contract test.
- A node that moves to another address, in a seed. `NewAddressesTest` scripts that.
