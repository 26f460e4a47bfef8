# A kept voter held up drains, and crowded a zone

A tester found three faults in the state that [the fix for the former cluster](former-cluster.md) brought: a group keeps its witnesses for a lease, because two nodes have missed a move. None lost anything.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a live node draining, `drain` of the two dead ones moved nothing for the lease. | `Swaps.vacate` waits for a group to settle, and one that keeps a witness does not. | It swaps out a node that is on record as unaware, as `replace` always did. | `theTwoThatAreDownCanBeDrainedWhileAVoterIsKeptForThem` |
| Two dead nodes had been replaced. A drain then left three of six voters in one zone for the lease, and losing that zone stopped every group. | The new member got its vote although the old one could not leave. | It stays a learner while its vote would crowd a zone and no voter may leave (`Mover`). | `aDrainThatWaitsForALeaseGivesNoZoneHalfOfTheVotes` |
| `status` said to start nodes that were retired. | `Health.keptVoters` did not look at their state. | It names only the others as ones to start. | `HealthTest.nobodyIsToldToStartARetiredNode` |

Neither change touches the rule for who may leave, so no witness goes sooner. The first two tests are in `FormerClusterTest`.

**What it cost.** Such a drain ends about half a second later, since the promotion follows the lease. Five voters survive as many deaths as six. No format has changed.

**What is left.** Each has an expected failure and a known issue.

- If members die as the sixth gets its vote, a zone can still hold three of the six for the lease. The new member is a witness too, so it cannot be taken out again. If they were down before, the record is
  [now made first](one-unaware-voter.md), and the vote is withheld.
- A history of format 5 has no `Settled` events. The directory adds them as soon as the groups report, so only the first start after the upgrade is affected. With a lost disk, it waits for a dropped node that is not retired,
  if no disk shows that it left (`FormerVotersTest`). Taking old moves as settled would be unsafe, since the last may not have ended.
