# Nodes that had left started the old cluster again

**How it showed.** Four founders died, two at a time, and newer nodes took their groups. After a power cut the founders were started first: two with
their disks, two empty, and the fifth from a backup. That was one bad disk among a group's five, yet a committed ID became lost, and `status` said that
all was well. When the newer nodes started, they exited.

**The cause.** A probe took the newest configuration that any answer named. The change that ended the founders' configuration was on three of their disks,
and all three had forgotten it. Two of those had left the group, so they were not among the bad disks that the promise counts.

**The fix.**

1. A probe that finds a voter with lost data first looks for a later configuration (`SuccessorSearch`). It asks the directory, or else every known node
   and every caller, for the catalog (`CatalogSearch`). It then waits for the nodes of the latest placement, and for those that were dropped since the group last settled (`Departures`).
2. Each node saves when the directory last answered it (`DirectoryContact`). If the directory cannot be asked, and a voter with an intact disk has been away for
   ten minutes, or for `--replace-after` if that is shorter, the group waits for other nodes or for `proceed-without --unlisted`. An `ABSENT` node has always been away for that long.
3. When two histories of the directory meet, the nodes that follow the one which forgot events record that and stop. The others go on (`RivalHistories`). That is decided at the fork: each leader of the
   directory logs a `Term` before its first event, and the true history goes on within its term, or with the term that began earlier (`CatalogHistory.Lineage`).
4. The ten minutes of step 2 are a lease, which a group's moves respect (`Witnesses`, `Mover.mayLeave`). Three bad disks hide a change only if the other two voters missed it. A leader that
   sees that has the directory record it, and then removes only those two. The others stay until one of the two has caught up, has saved a later catalog, or has outlived its lease.

**The tests.** `FormerClusterTest`, [the seeds with former members](../former-members.md), [former-members.pml](../../testing/models/former-members.pml) and `witnesses.pml`.

**What it cost.**

- *Availability.* A long power cut that also costs the directory a disk now needs one command, where it needed none. Other groups with a lost disk wait for the directory then.
  Any cold start with a lost disk takes up to 2 s longer, and waits for the target of an unfinished move.
- *Moves.* After two members of a group were down during a move, and stay down, no other member leaves for up to eleven minutes, or longer if the directory changes its leader. The group
  has six voters meanwhile, so a third death leaves it one spare and not two. A fourth leaves it none, and no second new member is added. A leader now also needs one answer from the directory before it removes a voter.
- *Work.* An idle node flushes its store once a minute. A node that finds a lost disk and no directory asks all nodes for their catalogs.
- *Formats.* A probe's answer has one more flag, there is one new message, and the cached catalog has two more rows. The directory logs one more event for each move, and two for one that two voters miss. It logs one for each term in which anything changes. A report has two more fields.
- *A restore that was meant.* One node of the abandoned history stops the restored cluster, however old that is. `--keep-history` starts it again.

**What is left** is in [the limits](../former-cluster-limits.md). Steps 2 and 4 have since changed: [one unaware voter](one-unaware-voter.md) keeps witnesses too, and [the lease](leases-never-granted.md) is stricter.
Step 3 trusts two clocks if the fork is at an election. It also stops the wrong side if the copies hold an event that a later leader overwrote, since that looks like a term that went on. `--keep-history` overrules it.

**Five disks from before the first election** start empty if their machines are rebooted too, where `630ad18` refused. They hold what founders do that lost power before they first met, and those must start with nobody's help.
Only a machine's note or a node that knows of a collection can tell the two apart, and both are heeded. `NodeRecoveryTest` has all the scenes, and this one as an expected failure. A limit on the disks' age would bring back the hang
of founders that were off for long, which is inside the promise, to guard against five bad disks, which are not. And it would guard little. `init` returns only once every group serves, so these copies were made while it ran, or after it had failed.
Five that were made a second later hold an election, and every build has started from those.

**The command after a long power cut stays** (P34 and P37). Step 4 does not replace it, since a witness leaves once the lease has run out. With one empty disk in the directory, the five see the same as when two of them had been replaced unawares,
one had left and been emptied, and two had been restored. That is at most two bad disks among the members, so going on would lose confirmed writes inside the promise. `FormerClusterTest` has both scenes, the first as an expected failure. Two ways round it fail:

- Comparing when the voters last heard from the directory. A backup that was made as the two died has their time.
- Keeping the witnesses until one of the two is back. If both are dead, no other member could ever be replaced.

**Rejected.** A rule among the five alone: they see exactly a power cut with two empty disks. And an order for every cold start with a lost disk, which would
close the ten minutes too, but would end the promise that such a start needs nobody's help also after the shortest outage.

**A second reading.** Step 3 first stopped the side with fewer nodes, or else fewer changes. In the simulator, a restored directory that made two collections outweighed the sound node. That node could then never start again, and the manual
said to empty it. `--keep-history` now clears its mark, and the fork decides. By reading, a node that is merely stale or is from another cluster stops
nobody: its history is a prefix, or it is refused at the handshake. Also by reading, an old order helps a former configuration only together with three restored disks.

**A wait that the fix brought.** In seed 44020759 at `d18f36b`, node 13 died and was replaced. Two stores of `ledger/1` then rotted, and its members restarted. They waited for node 13 for good.
It was the node that the placement had dropped last, and it had been a member twice, so no disk could show that it had left. A first attempt did not wait for a dropped node if the known
configuration has a member that was first placed with that drop or after it. That is kept, but the seed still failed: node 13 had been replaced by a former member. Now the directory records
when a group has settled, and nobody waits for a node that was dropped before that. The seed passes, but the new event makes it play differently, so `ReplacedMemberTest` scripts both scenes. A group that loses a disk and its leader in the second before that record still waits.

Reading that code showed a hole too. Two `replace` commands drop two nodes at once, and both keep their votes for a while, but only the last was awaited. `FormerVotersTest` and the model have that case.
