# `give-up` took a group that was only catching up, and refused some that were dead

A tester killed a zone while one member of a large collection lagged. `status` pointed to `give-up`, which destroyed the collection twenty seconds before it would have served.

**Cause.** The order trusted five seconds without an answer to a convoy's question. A leader cannot answer until a majority is level. The same test refused a dead group that no convoy waited for, so its transactions waited for ever.

**Fix.** The node asks the group's members, and refuses if any knows of a leader. Unless a convoy has already waited, it asks five times a second apart, so that an election is not taken for a death. The command also refuses while a majority of members run and are confirmed, and `status` then says that the group is catching up. A group whose leader can never commit is given up by stopping its members first.

The first form of that fix asked the members directly. A second tester gave the order to a node that was cut off, which took their silence for death, and passed the order on when its links came back. It now asks through the directory's nodes, and refuses unless most of those answer.

**Tests.** `GivenUpTest.aNodeThatIsCutOffGivesNothingUp`, `ConvoyRecoveryTest.aGroupThatHasALeaderIsNotGivenUp`, `GiveUpTest`, and the seeds of `GiveUpSeedsTest` in which no convoy waits.
