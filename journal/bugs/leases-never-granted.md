# Nodes held leases that the directory had never granted

The directory lets [the witnesses of a move](former-cluster.md) go once the nodes that missed it can have no lease. A review looked for ways in which such a node could still think that it has one.
It found four. With the first two, one restored disk started a former cluster in the simulator. The tests are in `FormerClusterTest`, and each failed before its fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Two founders that died in their first seconds, or whose catalogs a salvage had lost, were never away. | A missing row counted as an answer at this start. | No row is no lease. Founders save one when they are formed. | `norDoTwoFoundersThatDiedBefore…`, `storesThatForgotTheirAbsence…` |
| Nor were two whose clocks had stood still, although two wrong clocks must make no answer wrong. | Each went by its own clock. | They go by the median of five (`ClusterClock`). | `norDoTwoWhoseClocksStoodStill…` |
| A node whose log took no writes got a new lease, and could free the witnesses. | Its saved catalog counted as knowing of the move. But other members see that catalog only if it arrives within 2 s, and the nodes that it names may have been emptied since. | While its log lacks a move, it neither renews its lease nor says that it has saved the record (`Reporter`). | `aNodeRenewsNoLeaseUntilItsLogShowsTheMoves` |
| By reading: an answer that was taken in after a long pause. | It was dated by the latest report, which could be later than the question. | It is dated by its question. | `LeaseTest.anAnswerThatIsTakenIn…` |

A missing row as a long absence would have made a short power cut with one salvaged store and one empty disk need a command. So a voter with no lease now counts as one bad disk, and the group waits only at three
(`oneSuchStoreAndOneEmptyDiskNeedNoOrder`). That is safe since [one unaware voter keeps witnesses](one-unaware-voter.md): such a voter could as well have been emptied.

**A failed attempt.** At first founders had no row until the directory answered. Five of 400 seeds lost power before that, and then asked for an order.
The first two fixes [were not enough](leases-and-two-clocks.md): founders now wait for that answer before they say that they serve.

**Cost.** A node that was emptied or salvaged counts as bad in a cold start without the directory until it has saved an answer, about a second after `status` shows it as sound. A founder flushes its store once more.
On the other hand, one member that was long down no longer makes a short power cut with one lost disk need a command. No format has changed.

It also made [a sound node with no lease](sound-node-without-a-lease.md) count as bad, which has since been mended for the most part.
