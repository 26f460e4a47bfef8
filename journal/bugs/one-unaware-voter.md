# One voter that had missed a move let two restored disks start a former cluster

**How it showed.** A review found it, and it was a known issue. Node 4 died. Nodes 0 and 1 were drained and emptied. Within ten minutes the power failed, and the founders started first, 2 and 3 from backups.
Only those two were bad replicas, yet the former five started, and denied later writes.

**Cause.** A leader [kept witnesses](former-cluster.md) only if two voters had missed a change. With one, all four holders were free to leave, and so to stop counting as bad disks.

**Fix.** One rule now covers both: three holders stay while any node that missed the change has a lease.

- The leader has the directory record even one unaware voter. Of its four witnesses one may leave (`Mover.notKept`).
- The directory ends a record only once no unaware node has a lease, or the last one is retired. If that node then starts with its data, the bug is [still there](../former-cluster-limits.md#the-retired-node).
- An unaware node that catches up becomes a witness for the other, by a new record (`Moves.hasRecorded`).
- The record is asked for while the new member is still a learner, so that a move seldom waits for it. The leader then knows before the promotion who will have to stay.
  So a zone no longer gets three of six votes for a lease because members were down before the move, which was most of another known issue.

**Tests.** In `FormerClusterTest`, `twoOldAndTwoEmptyDisksStartNoFormerCluster…`, `onlyTheSecondOfThoseDrainsWaits…` and `oneOfTwoThatHadMissedAMoveBecomesAWitnessForTheOther` failed before. `norDoesOneThatBeginsWhileTwoMembersAreDown` was an expected failure.
`witnesses.pml` has a planted bug for each of the first three points.

**Cost.** While a member is down and not retired, only one other member can leave each of its groups. The next waits with six voters, for up to eleven minutes from that node's last contact or from the directory's last election.
That includes a node that was given up as `ABSENT`, and the evening out after a join. Draining the dead node ends the wait. Each move beside a dead member logs two more events in the directory. No format has changed.
