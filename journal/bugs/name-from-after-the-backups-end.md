# A name from after the backup's end runs as new

A transaction that landed after the backup's last copy of its shard is undone by a restore, and nothing knows its name. A resend lands as new. It lands once in the restored data, but its caller is told "committed" twice, and may repeat what it does outside Landfall.

A tester proposed that a restored cluster refuse an unknown UUIDv7 which is dated between the backup's end and the restore. That was not built.

- **The time in a name is not the time of its landing.** An application may make a name when an order is opened, and submit it a day later. Such a name is dated before the window, and passes. To miss none, the cluster must refuse every unknown name from before the restore.
- **Most names in that window never landed.** A restore follows an outage of an hour or more, in which applications queue their orders under names that they must not change. A follower leaves about a second unknown, or the last second of a dead shard. So the rule would refuse an hour of good orders to catch a second's worth.
- **The refusal could say nothing true.** `UNDONE` says that the name had landed, and an ordinary loss that it had not. A third answer, "unknown, so ask a person", would need a way to go on in every client.
- **It would cover only UUIDv7 names,** and not `order-81`. The manual would still have to tell everyone to check their own records.

What was done instead shrinks the window: [a backup saves through an outage](restore-hides-an-outage.md), and the restore names each shard whose record ends early. A lookup's 404 says that the cluster was restored.
No rule in the new cluster can close it, since a name that landed unseen and one that was never sent leave the same backup.

An option to refuse such names was weighed again. It would be off by default for the reasons above, and would still miss every name that is no UUIDv7. `LostHistoryTest` has the case as an expected failure.
