# Trust needs evidence

## The problem

An outside review of `5963baa` made stock nodes lose or deny confirmed writes in five ways, and got two leaders into one
term in a sixth. One case needed a single lost disk, and one needed no bad disk at all. All were in the code that decided
whether a disk or a member could be trusted, and they shared three causes:

- **A missing record could mean "new".** It did so once the disk had been "vouched for", which was a flag that had to be
  set after every placement had been handled. The real loop let the flag overtake the placements. Five empty members also
  looked like a new group.
- **Evidence lived in one place, or only in memory.** The note in `/dev/shm` belonged to a machine, and nothing cancelled it
  when the node ran elsewhere. "Most voters have lost everything" did not survive a restart.
- **The unit of distrust was the node.** One left-behind member, or one bad byte, wiped every group on it, and a second
  wipe deleted the first copy.

[The design](../docs/recovery.md) has the rules that replaced them. This page has the choices. Most
were settled by a counter-example and not by a measurement.

## How a member knows that it is trusted

The old hard state had a flag, "unconfirmed", which a start had to write before anything else happened. It now holds the
run in which the member was confirmed. A new run distrusts every member without writing anything, so no order of tasks
or crashes can skip the step. `vouch`, three sets in `Host`, and the answer for groups with no member all went.

## How a founder knows that it is new

| Option | Outcome |
| --- | --- |
| Make the loop first-in first-out | It hides the case that was found. Safety would still hang on an order. |
| New if the group was created after this run's first answer from the directory | It needs no order, but two live processes of one node would both be new, and could vote for different candidates. |
| New if the directory says that the group is not yet born | A founder that loses its disk before the birth is recorded could vote twice in a term. |
| Never new: all five answer a probe | No collection could be created while one node of five is down. |
| **New if the act of creation names this run** | Chosen. A run forgets nothing, so "no record" is then proof. `init` names runs in the same way. |

Named runs alone would leave a collection stuck for ever if the power failed just after its creation: five blank members
cannot tell "never served" from "all lost". So the directory also records the birth, and nobody can use a collection
before that. It costs a creation one more round in the directory.

The simulator then found that this was safe but stalled too often. Each row is a run of the seeds from 0:

| Version | Seeds that stalled | Cause | Change |
| --- | --- | --- | --- |
| A founder without a named run counts as having lost data | 2 of the suite's seeds | One node was down at the birth and two others were wiped, which looked like three lost disks. | It counts only if the others have seen it in another run. |
| Another run means possible loss | 4 of 1,500 | Two reboots, with no bad disk, looked like a loss. | A run carries 16 bits that name its disk. They replaced a list of past runs in the log. |
| The directory's leader keeps runs in memory, and waits 500 ms for them | 4 of 2,000 | Early in a term, live founders went unnamed. They then waited for a dead one. | Runs are in the directory's log, and the wait is gone. An unborn group goes on with a majority, since it has nothing to lose. |

Our wrong guess was that a missing name "only costs a confirmation". It costs a member, exactly when a group is weakest.

## Fencing an older run

| Option | Outcome |
| --- | --- |
| At start, ask peers whether this run is the latest | It stops a stale note, but not a paused process that wakes. |
| Peers refuse the older run's connections | A candidate that missed the newer run counts the older one's vote. The third voter knows better, but never hears from the older run. |
| Every message carries a digest of the runs that its sender knows | Safe, but every reboot would drop the messages in flight in all of the node's groups. |
| A new run is a new Raft member | Three changes of membership for each of 300 groups at each reboot, and a cold start needs another rule anyway. |
| **The leader's fresh entry names the run** | Chosen. That entry was being committed anyway, and Raft's election rule carries it to every later leader. It costs 8 bytes a message, for the sender's run. |

Fences alone would let two live processes outbid each other for ever. So peers also refuse the lower run's connections
while they hear from the higher. That decides only who makes progress. "The first process keeps the ID" was simpler, but
followers do not talk to each other, so each of two processes could hold some peers and block the other. A first version
also let in any process at the holder's own address, which is wrong when a container is rescheduled under its old name.

## A member that was left behind

This, and the accepting of a loss, have since been [deleted](smaller-recovery.md).

It used to restart its whole node as an empty one, as soon as any member said that it had gone on without it. Now only that
member is concerned, and it keeps its data until the group has confirmed it, which shows that the group can do without.

We considered comparing its log with the leader's, to spare the copy when nothing was lost. The state can be ahead of the
log, and the leader's entries may be trimmed, so the comparison is often undecided, and a wrong "same" is a silent fork.
It always writes its copy to a file. A copy kept inside RocksDB would have been free, but no operator could have removed it.

Setting aside happened up to eight times for one outage, because each slow member acted on the order anew, even against a
node that was back and answering. An order now applies only to a member that has been silent for 1.25 s, members derive its
ID from the best log so that they agree on it, and nobody acts on it while the others could elect a leader without them.
With the first two alone, 1 of 600 seeds still set a member aside twice. With all three, none of 700 did. An order that
leaves no majority is dropped for good: left standing, it took effect when one of the named nodes returned empty.

## A damaged store

RocksDB cannot drop a bad block, since every compaction that meets it fails. One database for each group would isolate
damage, but would give up the shared flush and cache that the node's speed rests on. So the node copies the groups that
still read into a new store. Damage to a block costs the one or two groups in it. Damage to a file's index, or a missing
file, costs every group that the file spans, which is usually all of them. The log is kept, so the run goes on.

## What a hostile reader found in the first version

All five scripts of the first review passed on it, and so did the model. A second reader, who had written none of it, then
proved these within an hour, most of them on real processes.

| What happened | Cause | Change |
| --- | --- | --- |
| One bad disk lost a confirmed write. | A founder confirmed by the birth was in nobody's fences, and an empty process drew a lower run half the time. The model had assumed that a new run is higher. | Fences start from the runs that the birth names. Two runs with one count never admit each other. |
| A group was born twice. | An unborn group confirmed a run that only two others had recorded. | It takes a majority without the member itself. |
| Two orders on different sides made replicas diverge. | Both leapt by the same amount, and "left behind" meant "my term is lower". | An order is a record with an ID, and every message carries a digest of those records. The rule about terms beyond a leap is gone. |
| An old disk diverged after an accepted loss. | Members that answered with empty disks were not left behind, so the new history reused terms. | Any verdict that rests on the operator's word leaps, and leaves the named members behind. |
| An order during a move lost writes. | It had to leave a majority only of the committed configuration. | It has to leave one of every configuration. |
| `status` advised deleting the only copies. | `replace` retired a node before any group had let it go. | It drains the node instead. |
| After the directory lost events, nodes exited, and a group's number could be used twice. | Copies of the catalog were compared by length. | They are compared by digest, and give back what was lost. |
| A cold start waited for ever for a learner that no catalog named. | The directory's log knew it, but no cache had been flushed. | A node reads its own member's events. |
| RocksDB deleted newer files after damage to the end of its manifest. | It takes that for a torn write. | A small file records how far the store was flushed. |
| Three disks that peers knew to be old went unnoticed. | Being superseded was not counted as evidence. | It is, if the later run had the same disk. |

Two of our fixes were wrong at first. Counting any note that did not match as evidence of loss meant that three nodes which
started once without their disks mounted could never get them back without "accepting a loss". And marking the whole node
when it met a later run of itself counted members that had already recovered, which seed 76 of `GroupFaultsTest` found. That
seed also showed that `status` called a member caught up before its log was durable, so the test's operator broke a third disk.

### When an order takes effect

The fixes above still let an order take effect as soon as one member had recorded it: from then on the named members hid
their logs. The reviewer wrote a random test of power cuts and interrupted orders, and it gave wrong answers in 4 of 400 seeds,
one with no bad disk at all. In that one, two members lagged, the power failed before they had caught up, and a second order
left the group with only their short logs, while a hidden member held every write.

| Option | Outcome |
| --- | --- |
| Count hidden members as lost disks | Safe, but a harmless order plus one empty disk stopped the group. |
| Ignore the orders of a member that is itself left behind | Two sides share only one node. If that node is wiped and hears the earlier side first, the later side's writes are given up. |
| **Hide nothing, and set aside only beyond a leap** | Chosen. An order only makes the member recover again. Its log counts like any other, and it gives that up only if its floor is from a term after the leap. 0 wrong answers in 600 seeds. |

We had first decided to keep one such stall "on purpose". The last option mended that too. It still left needless refusals: 136 of 2,000
seeds ended waiting for the operator, because a member that had been set aside counted as a lost disk until it had caught up.
But a member that has been confirmed knows how much it lacks, which is its floor. It now counts only if the best log is below
that, and 13 of 2,000 seeds refuse. Twelve of those have two empty disks, one has one, and none is without a bad disk. (A later
random test found such a refusal with no bad disk in 4 of about 16,000 seeds.) The
five that we read had either three members without a usable copy, or three left behind by different orders.

## A second hostile reading

A third reader took the result of all that, and proved six more defects on real processes in a quarter of an hour.

| What happened | Cause | Change |
| --- | --- | --- |
| A group was born twice, with two bad disks. | In an unborn group, two replaced founders each counted the other towards the majority. | **The unborn majority is gone.** It had caused three defects. It was added for unnamed founders, which runs in the directory's log have since made rare: 3,000 seeds pass without it. |
| A history that the operator had given up came back and won. | Its leap had been higher than the later history's, whose members had forgotten it. | An order records the term that it went on from. A member that was left behind, and is far ahead in term of a group that has gone on, stops a cold start until the operator names it, and a leader sets it aside. |
| A forked copy was overwritten, with nothing set aside. | Two leaps ended close together, so it did not look left behind. | The floor is compared with the order's term too. |
| Old copies from before a collection was made passed for founders that had only missed its birth, and the right disks were refused after old copies had been started. | Outbidding a run kept the disk's number. | It takes a new number, as the simulator also required. |
| Three backups from before their nodes' last bad disks were restored, and a write was lost silently. | A later run on another disk is no evidence, because it may have been an empty mount. | **None.** It is beyond the promised faults and the manual says so, but the evidence exists: the other run was confirmed. Fences would have to record that, and [now do](old-copies.md). |

In the second of these, the return of the named node can still stop a serving cluster until the operator names it again. That
node knows higher runs of the wiped ones than they have drawn, so they all begin new runs, and the groups start cold.

Every round of fixes so far has been followed by new findings, nearly all in `proceed-without` and in the evidence of losses
beyond the promise. The rules for an ordinary old or empty disk have held since the first fixes.

## The model

[`testing/models/recovery.pml`](../testing/models/recovery.pml) adds a change of membership, an older run and a birth. (`proceed-without` has since moved to [`closed-runs.pml`](../testing/models/closed-runs.pml).) It uses
three voters, because [five with two frail disks](old-disks.md) was already at the limit of what Spin could search.

Its first bounds were too small: four of its planted mistakes went unnoticed, the learner's among them, because the last
entry was used up before the second leader could be elected. A model that passes proves little until its mistakes fail.

## What cannot be known

Three disks of a group that are rolled back, on machines that are rebooted too, look exactly like a power cut. So does a
whole retired cluster that is started from old copies. Only a record outside the group could tell, and it would be stale by
the time that it mattered. [The manual](../docs/operating/failures.md#more-than-two-bad-disks) says so.
