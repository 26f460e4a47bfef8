# A node whose log had just hung freed the witnesses of a move

**How it showed.** A tester found it with real processes. Node 4 missed a drain, so witnesses stayed. It came back with a log that took no writes, and its machine died 3.5 s later.
The next drain ended at once, where it should have waited. After a power cut, two restored disks and two emptied nodes started the former five, and a committed ID became lost.

**Cause.** A node may renew its lease, or say that it has saved a record, only once [its log shows the move](leases-never-granted.md). `Reporter` judged that by the log in memory, and a hung log counts as stalled only after 5 s.
Reading the rule showed two more holes. A member that heard its leader was excused everything while any move of its group was under way, however far behind it was. And a member whose log showed it as a learner was not judged at all,
although it may have been promoted since.

**Fix.** The invariant is that the node's disk, after a power cut, would make a cold start wait for every present member.

- The lease is renewed, and the version reported, only once every change of members that the status showed is durable (`Groups.whenMembersAreDurable`). That includes a snapshot and a retirement.
- A follower is excused only the nodes that the move under way brings. If it is on record as unaware, its log must name those too, at least as learners, unless it is level and shows that the move has given its group a sixth voter.
- A move that is given other members before it has settled may drop its record, so every follower then counts as on record. That is by reading.
- A learner's log must name every member.

**Tests.** `FormerClusterTest.aNodeWhoseLogHasJustHungFreesNoWitnessAndRenewsNoLease` and `NodeReporterTest`.

**Cost.** A renewal waits for one sync, if a change of members is being written at that moment. No format has changed.

**A failed attempt.** At first a node on record had to name the new members even when it was level with its leader. But a group with six voters adds nobody until a witness may leave, which waited for that node's report. Nine of 1,500 seeds waited in vain, such as 59000251.

**A second one.** Next, any node that was level with its leader was excused. But one that hears its leader late takes itself to be level. With 30 s of delay on one link of real nodes, it freed the witnesses of a move that it lacked,
a second drain ended, and two restored disks lost a write. The test is `aNodeThatHearsItsLeaderLateFreesNoWitness`.

**That made a deadlock too,** in 4 of 2,500 seeds, such as 62000150. A group that wants three new members has room for two learners, so no log could name them all, and the promotion waited for a witness that waited for that node's report.
A node that is level is now also excused if the learners' places are full, and its log names three other nodes among the wanted members. A cold start waits for those, and at most two may be bad. The test is `NodeReporterTest.orUnlessItsLogNamesThree…`.

**And it counted the voters wrongly.** A third tester found that a learner which had been dropped passed for the sixth voter, since a status lists it with the voters. A late follower then freed the witnesses again.
Only the latest configuration's votes now count (`norDoesOneWhoseLogShowsALearnerThatWasDropped`). That tester's script now passes. Each of three testers found a way round this rule, so there may be more. All need two restored disks and emptied ones, within a lease of a move.

**Rejected.** Dropping the excuse for the report alone. The record would then outlast a follower that goes on renewing its lease, and expire before that lease does.
