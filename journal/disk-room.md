# Room on the disks

## The problem

A tester tried other systems' growth bugs on this one, and two of them were ours too.

- Five idle nodes held 120 MB. A sixth joined, with a disk of 90 MiB. The cluster's own moves filled it, and it stopped. Started again, it stopped again.
- Ten nodes got a small and a large collection in turn. Five of them held 50 MB and five held 10, for good.

Both had one cause: nothing but the merger ever looked at a disk. Placement counted groups, a copy began whenever it was offered, and writes were taken until one failed. All five disks of a group hold the same data, so they would fail
together. A retention or a drop, which would have made room, needs a running cluster.

## Who decides what

| Layer | Decides | Needs |
| --- | --- | --- |
| The directory | which moves fit, which even the disks out, and which nodes are short | reports, at version 15 |
| A shard's leader | whether a new transaction begins | the directory's last word |
| Each node | whether it takes a copy, a page or an entry | nothing |

Only the last keeps a disk from filling. The other two keep it from coming to that. So a directory without a majority, a lost message, a wrong estimate or an unfinished upgrade can cost a member, and never a process.

Sizes and room ride at the end of the report that each node already sends, and the directory answers only a node whose report shows that it is out of date. So a cluster with room sends no further message and logs no further event.
A new leader of the directory takes what the nodes last heard for true, until each node has spoken for itself. Otherwise each election would let five seconds of writes through.

## When only a minority is full

None of these was measured. They differ in what they promise.

| Option | Why not |
| --- | --- |
| Refuse as soon as one member is nearly full | One runaway log file on one machine would stop all writes. Before, it stopped one node, and the cluster went on |
| Refuse once a majority is | Two members would have fallen behind by then, and the next failure stops reads too. They also need copies, for which they have no room |
| **Refuse at two, counting silent nodes** | Chosen. One full disk costs what one dead node does, and the group keeps the slack for another failure |

The one node needs a way to stop writing without stopping. There was one already: a log whose checkpoint hangs takes no entries, counts as stalled, and hands over what it leads. A disk at its floor now enters that same state.

## The refusal

It is made where a shard would begin the transaction, after the ledger has been asked. A resend of something that landed must get its outcome, and a gateway cannot know that. A collection could refuse its part, but that records a loss,
which uses up an ID and writes to the very disks that are full.

It is `FAILED_PRECONDITION` with a flag. With `RESOURCE_EXHAUSTED`, every released client would retry until its deadline, shrink the window that its reads share, and end by saying that no answer came.

Drops, lapses and repairs always pass. The first version told them from clients' transactions by their having no client. Simulated clients have none either, so the simulator saw no refusal at all, and a test that waited for one ran until it was killed.
They are now told by what they contain.

## The reserve

A share of the disk, as most systems use, fails at both ends: 5% of 4 TB is 200 GB that a laptop's owner would like to use, and 5% of 100 MB is a tenth of a second of a bulk load. So the reserve is made of what it is for.

- What is unflushed counts as written.
- The largest merge must fit, or deleting could never give room back.
- One checkpoint's worth of log is for the work that goes on.
- Nine seconds of the log's recent growth are for the time until every shard has heard. It is the node's own rate, and not the fall in free space, which any other program's large file would send through the roof.
  It does not decay while writes are refused, since they come back at the same rate.

Nodes on one file system see the same free bytes. Each reports the kernel's boot ID and the device, hashed, and the directory tells it how many have the same. The `--machine` label would not do: a machine may have a disk for each node.

## Evening out

The other rules level counts and load, and would undo a move that looked only at bytes. So a large collection *changes places* with a small one, and the counts stay as they were. That costs one more copy, of something small.
Only a place that is over 45% full gives without taking, and other rules may fill a place only to 35%, or to where the giver ends up. The gap between those is what keeps groups still.

Fullness was first to be measured against what a node holds plus its room. On paper that cycles: room includes the merges' share, so it shrinks by up to two bytes for each that arrives, and a group that was welcome at 17 GB made the node pressed at 27.
The capacity that is reported now does not depend on what the node holds.

Busy collections stay until a place is pressed, since a copy would cost the peak more than an uneven disk does. `ByteTrades` takes sets of groups, for when collections that are used together must move together.

## The time until full

It first compared the means of the last hour's two halves. The test that foretells the first refusal got 0 s for a true 830, because its disks had been given their size after the start, and that one step passed for a rate.
Another program's large file would do the same for an hour. It is now the median of five rates.

## What it showed

| Scene | Before | After |
| --- | --- | --- |
| A disk of 90 MiB joins five nodes that hold 120 MB | it stopped, twice | it runs, and took 24 MiB |
| Small and large collections in turn, on ten nodes | 50 MB against 10, after 45 s | 30 on each within the 45 s, but for one node that was still giving a group away |
| 28 clusters of 6 to 23 nodes, with random disks and sizes, in the directory's model | | none moves anything in the half hour after its first, nor under a new leader |

## What a tester found

The tests above all ran with a tiny log. With the usual settings, on real processes, there were four false refusals.

| Scene | Before | Cause | After |
| --- | --- | --- | --- |
| Five disks of 300 MiB. Fill a collection until it is refused, drop it, and again | After eight rounds the cluster was empty, the log had 173 MiB, and 35 were left for data | The kept log was given up only at *full*, and the refusal kept a node from getting there. No drop or retention shortens it | The log stays at 61 to 86 MiB |
| The same on 100 MiB, with `--kept-log 1024`, once that was mended | 4 MiB were left after six rounds | A segment had 64 MiB, and the newest cannot be trimmed | Segments are at most a 32nd of the disk. The log stays at 18 to 21 MiB |
| Five nodes share the last 2 GB of a 500 GB disk | Refused after 50 MB, with 1.5 GB free | The reserve for a burst was capped by the disk's whole size, and does not decay while writes are refused | Refused after 105 MB of one collection, which is on the disk five times, with room to merge it five times. The cap is a share of what other programs leave |
| A tmpfs with `size=0`, which reports no size | No cluster formed | No free bytes were taken for full | It counts as large and empty |

The log now keeps a quarter of the room that there would be without it, and a checkpoint comes after as much again. It could have kept nothing at *nearly full*, but then a node that restarts would need copies just when none fits. So half of the idle reserve stays until *full*.

A first version of this let the gap between checkpoints grow while a disk was nearly full, and an erasure then waited behind it. The simulator caught that.

These held, on real processes:

- 9,870 IDs over two collections, with resends, convoys, bulk loads and drops on disks of 120 MiB, while one, two and then all five nodes were killed near full. Nothing was torn, no refused ID had an effect, and no resend of a commit was refused.
- Bursts of 80 writers on disks of 64 MiB stopped no node, and a drop brought writes back each time.
- Near full, an erasure, and deletes followed by a retention, gave the room back. A `replace` onto too small a disk waited, said why, and ended once the disk had grown.
- Beside two nodes of 0.3.0, a node on 64 MiB stopped taking entries, kept running, and caught up once its disk had grown.
- `landfall dev` on 300 MiB, and `transact` in the Python and Node.js clients, which get the flag, and commit the same name once there is room.

With the refusal, the floor, the copies' claims, the directory's check of room and the trades all taken out, 11 of 14 scenes of `SizedDisksTest` and 5 of 14 cases of `DiskPlacementTest` failed.
The booking's path gains one volatile read at the shard, and one addition for each write to the store. That was read, not timed. Not tried on real processes: a drain onto small disks, lapses near full, a restore, and quotas.

## What is left

- RocksDB's blob files mix all groups' history, so each group is given the share of them that it has of the history's keys. That is wrong for a collection whose values are far larger than the others'. The receiver's check of each page catches it, and the directory then stops sending that group there.
- The copies in `set-aside/`, which are written after `proceed-without` or damage to the log, do not ask for room. They may be the last of their data.
- Another program can take the reserve. A file that held it would prevent that, at the price of a large file in every data folder and every copy of one.
