# A kept voter held up drains, and crowded a zone

A tester found three faults in the state that [the fix for the former cluster](bug-former-cluster.md) brought: a group keeps its witnesses for a lease, because two nodes have missed a move. None lost anything.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a live node draining, `drain` of the two dead ones moved nothing for the lease. | `Swaps.vacate` waits for a group to settle, and one that keeps a witness does not. | It swaps out a node that is on record as unaware, as `replace` always did. | `theTwoThatAreDownCanBeDrainedWhileAVoterIsKeptForThem` |
| Two dead nodes had been replaced. A drain then left three of six voters in one zone for the lease, and losing that zone stopped every group. | The new member got its vote although the old one could not leave. | It stays a learner while its vote would crowd a zone and no voter may leave (`Mover`). | `aDrainThatWaitsForALeaseGivesNoZoneHalfOfTheVotes` |
| `status` said to start nodes that were retired. | `Health.keptVoters` did not look at their state. | It names only the others as ones to start. | `HealthTest.nobodyIsToldToStartARetiredNode` |

Neither change touches the rule for who may leave, so no witness goes sooner. The first two tests are in `FormerClusterTest`.

**What it cost.** Such a drain ends about half a second later, since the promotion follows the lease. Five voters survive as many deaths as six. No format has changed.

**What is left.** Each has an expected failure and a known issue.

- If the two are down when the sixth gets its vote, a zone can still hold three of the six for the lease. The new member is a witness too, so it cannot be taken out again. Withholding its vote whenever two voters are silent would
  leave no record and so no lease, and the drain would wait for the dead for good.
- A history of format 5 has no `Settled` events. The directory adds them as soon as the groups report, so only the first start after the upgrade is affected. With a lost disk, it waits for a dropped node that is not retired,
  if no disk shows that it left (`DeparturesTest`). Taking old moves as settled would be unsafe, since the last may not have ended.
- `DirectoryContact` takes a missing row for a recent answer. Format 5 has the row, so an upgrade does not lose it, but a salvage that loses the catalog does. Such a store then vouches as a recently restored one does. One voter whose row is old still
  makes the group wait, so this adds no scene with fewer bad disks than the known ones (`FormerClusterTest`). Taking a missing row for an old one would make a short power cut with two bad disks need a command, which is promised not to.
