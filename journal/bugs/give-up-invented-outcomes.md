# `give-up` invented outcomes

A tester found both with real processes. After a collection was given up, five payments that a reader had seen were called lost, and their retries charged them twice. Eight atomic bookings were called committed for one seat, since the bound in the dead collection had never been checked.

**Cause.** The coordinator's node answered for the dead collection: "staged" to an inquiry, "committed" to COMMIT and "dropped" to CANCEL. Each answer was chosen to contradict no caller, and none was known.

**Fix.** That stand-in is deleted. The coordinator stops asking, and the part is `Unknown`, which makes the outcome a partial. It is lost only if a part was refused, or its first coordinator has sent no COMMIT. The ledger refuses a repair of such a partial. That is one rule in one place, and it also protects workers of earlier releases, whose `canBeRedone` would have said yes. `undo` refuses it too, and `import` calls its staged part in doubt.

| What we weighed | Why not |
| --- | --- |
| Drop the living parts of an atomic transaction | A confirmed one looks exactly like the eight bookings: staged in every living collection. That would lose confirmed writes |
| Keep "committed" where a living part has committed, which proves that all were staged | It no longer proves that, since an earlier coordinator may have landed the part in doubt. For the same reason the shard logs that it does without the collection before any part lands: a successor whose catalog lags would otherwise answer "committed" |
| Leave the joints of a convoy's last blocks committed | The dead collection may lack its share, and may have served a rival without it |
| Rewrite those joints' rows as the end is applied | The convoy's leader has already applied some of them as committed, so replicas would differ. The new leader logs the amended rows with the end instead. The second row is no landing, or the cluster's stream would have the transaction twice |

**Cost.** A transaction that was confirmed in the last moments can become a partial, so an outcome can change. No fix avoids that while the survivors cannot tell it from one that was never judged. Its writes stay. This was [narrowed later](give-up-changed-a-commit.md). The new forms need cluster version 17, so `give-up` is refused until an upgrade is finalized. Finalizing needs only the directory, and each node running or replaced. An atomic commit costs one more test of an empty set for each part.

**Tests.** `GivenUpTest`, `StagedVerdictsTest`, and `GiveUpSeedsTest`, whose checker remembers what the dead collection had shown. `GivenUpTest` used to expect the invented outcomes, and now expects these.
