# A leader that only went home lost the transactions that were waiting for a hold

**How it showed.** CI failed once, in `StreamsTest.partialsComeOnceWhileCoordinatorsDie…`: "Waited 90 s in vain until every rival has taken its lane". In a loop on a busy machine, it failed so every few runs.
Each time a rival had been lost as `INTERRUPTED`, "its coordinator failed", with all five nodes sound. The answer was true and could be retried, but the manual lets such a transaction wait for its whole `timeout`.

**Cause.** For some seconds after a start, leaderships move to the nodes that should have them. Only a shard's first coordinator has the parts that are not yet staged, so a handover waits for those, but for a second at most.
A part that waits for a hold takes longer. And after 2 s it was not waited for at all: its collection says nothing more about it, and so seemed to be down.

**Fix.** A handover that is only for balance is given up if staging outlasts that second, and is tried again after 6 s, then 12, up to 48. One for a stop, a drain or a sick node goes on as before, also if it comes during such a try.
A part that has been reported as blocked counts as staging, however quiet its collection.

**Tests.** `LateCommitTest.aLeaderThatOnlyGoesHomeLosesNoTransaction…` failed before, and also with only the first half of the fix. `aLeaderThatIsStoppedWhileItTriesToGoHome…` guards the stop. `StreamsTest` is unchanged, and the same loop passed 40 times of 40.

**Cost.** While a shard always has a transaction that takes over a second to stage, its leader stays where it is, and each try holds the shard's new transactions back for a second.
A stop can take up to a second longer if a transaction is waiting for a hold.
