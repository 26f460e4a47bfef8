# Nodes that had left started the old cluster again

**How it showed.** Four founders died, two at a time, and newer nodes took their groups. After a power cut the founders were started first: two with
their disks, two empty, and the fifth from a backup. That was one bad disk among a group's five, yet a committed ID became lost, and `status` said that
all was well. When the newer nodes started, they exited.

**The cause.** A probe took the newest configuration that any answer named. The change that ended the founders' configuration was on three of their disks,
and all three had forgotten it. Two of those had left the group, so they were not among the bad disks that the promise counts.

**The fix.**

1. A probe that finds a voter with lost data first looks for a later configuration (`SuccessorSearch`). It asks the directory, or else every known node
   and every caller, for the catalog (`CatalogSearch`). It then waits for the nodes of the latest placement, and for the one that was dropped last (`Departures`).
2. Each node saves when the directory last answered it (`DirectoryContact`). If the directory cannot be asked, and a voter with an intact disk has been away for
   ten minutes, or for `--replace-after` if that is shorter, the group waits for other nodes or for `proceed-without --unlisted`. An `ABSENT` node has always been away for that long.
3. When two histories of the directory meet, the nodes that follow the one with fewer nodes, or else fewer changes, record that and stop. The others go on (`RivalHistories`).

**The tests.** `FormerClusterTest`, and [former-members.pml](../spec/former-members.pml).

**What it cost.**

- *Availability.* A long power cut that also costs the directory a disk now needs one command, where it needed none. Other groups with a lost disk wait for the directory then.
  Any cold start with a lost disk takes up to 2 s longer, and waits for the target of an unfinished move.
- *Work.* An idle node flushes its store once a minute. A node that finds a lost disk and no directory asks all nodes for their catalogs.
- *Formats.* A probe's answer has one more flag, there is one new message, and the cached catalog has two more rows.

**What is left.** With no disk known to be lost, three restored disks still start a former configuration. They hold just what they would after a plain
power cut, which must need no command. `FormerClusterTest` has both scenes. Step 2 also misses a group that moved, lost power and had a disk restored within the ten
minutes, if every node that knows of the move stays off, and a clock that stood still during the outage stretches those. Step 3 is a guess once the false side has added more nodes or
made more changes than it lost. Each has a test there that is expected to fail.

**Rejected.** A rule among the five alone: they see exactly a power cut with two empty disks. And an order for every cold start with a lost disk, which would
close the ten minutes too, but would end the promise that such a start needs nobody's help also after the shortest outage.

**A second reading.** In the simulator, a restored directory that made two collections outweighed the sound node. That node could then never start again, and the manual
said to empty it. `--keep-history` now clears its mark, and the manual says to choose a side first. By reading, a node that is merely stale or is from another cluster stops
nobody: its history is a prefix, or it is refused at the handshake. Also by reading, an old order helps a former configuration only together with three restored disks.

**A wait that the fix brought, and that is open.** In seed 44020759 at `d18f36b`, node 13 died and was replaced. Two stores of `ledger/1` then rotted, and its members restarted. They waited for node 13 for good.
It was the node that the placement had dropped last, and `SuccessorSearch.suspects` waits for that one unless the member has seen it take part. `ReplacedMemberTest` replays the seed, and is expected to fail.
With `proceed-without 13` the seed keeps every promise.
An untried fix: the dropped node cannot vote if the known configuration has a member that was first placed with that drop or after it. `Departures` has the order for that.
