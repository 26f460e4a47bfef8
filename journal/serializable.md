# One serial order

## The problem

An outside review held one COMMIT up past its hold, and got "close the lane if it has no order" and "book it if it is
open" both reported as committed. It also got two committed writers to each win one of the same two keys. A revoked part
was admitted again on its own checks alone, after its other parts had let their keys go. A rival that only checked its
key, or that it would blindly overwrite, leaves nothing that fails those checks.

Nothing had noticed, because both checkers judged each collection alone. The workload was not at fault: with a search for
cycles added to the checker, the old rule fails 19 of the simulator's seeds 0 to 999, first at seed 48.

## The rule

| Option | Verdict |
| --- | --- |
| Drop a part as soon as a rival is staged over it | It removes the revoked state, and is plain two-phase locking. But during a fault many rivals are staged and then time out, and each would make a partial for nothing. That breaks promise 6. |
| Refuse the COMMIT of a revoked part, but let RESTAGE start it afresh | Wrong. A successor restages because no part had committed when it asked, and its predecessor's COMMIT can land just after. |
| Drop the revoked parts in the rival's commit | Our first plan. A part whose BEGIN was lost gives its ID an outcome only while it is open, so this breaks rule 7. |
| **Mark them as overtaken in the rival's commit, and drop each when it is next asked** | Chosen. One more log decision and one field. The coordinator is unchanged. |

We set out to find one instant at which all parts hold their keys. None is needed. It is enough that nothing which conflicts
with a part commits between its first staging and its commit: [the argument](../docs/design.md#why-that-is-serializable)
is five sentences. The price is that a blind write which was overtaken before any COMMIT is now a retryable loss.

**Adds** took the longest. We first thought that they always commute. With 5 in stock, T's -3 is revoked by U's -3, which
commits. V adds 10, and T lands. If another collection puts T before U and U before V, then U oversold. Letting every
committed add overtake is simple and safe, but one booking too many on a lane would then make partials of all that are
stranded there. So a commit spares the revoked adds that still fit, all together, beside the staged ones. That walks the
key's revoked adds at each commit to it. With no revoked part, a commit pays for a few tests of an empty map.

`testing/models/serial.pml` tries every order of the transactions at the end of each run, instead of trusting a graph. The rule holds
in 2.1 million states, and in 1.2 million more for every three kinds of part. Eight wrong rules break the order, the old one
among them. Two that are too strict break promise 6.

## The checkers

Both look for a cycle of write-write, write-read, read-write and real-time dependencies. Two things were not obvious.
Unchecked adds have no edges between them, so a check must depend on *all* earlier adds, and chains of helper nodes keep
that linear. And a part that only checks that a key is absent has no revision, while the key may have been absent twice: it
is placed after the first such time began and before the last ended.

Neither finds an order that fails only by the bounds of adds, which would take a search. The model and `OvertakingTest` cover it.

The simulator, the torture and the audit now also race rivals with no hold, whose parts only check or blindly write. With
that the old rule fails 381 of seeds 0 to 999. On real processes it failed the first run of `testing/audit/run --short`, and the
first 20 s of the torture, each time by a cycle.

Each wrong rule of the model is also a patch in `testing/planted-bugs`, and `OvertakingTest` catches all ten. The
simulator, in seeds 0 to 299, catches six:

| Patch | Seeds that failed | By |
| --- | --: | --- |
| `serial-own-checks-suffice`, the old rule | 117 | `serializable` |
| `serial-only-writers-overtake` | 9 | `serializable` |
| `serial-overtaken-is-not-logged` | 3 | `serializable` |
| `serial-only-keys-conflict` | 2 | `serializable` |
| `serial-staging-overtakes` | 126 | `true-refusals` |
| `serial-every-commit-overtakes` | 109 | `true-refusals` |
| `serial-restage-forgives`, `serial-only-writers-are-overtaken` | 0 | |
| `serial-adds-always-commute`, `serial-each-add-fits-alone` | 0 | The checker does not look at bounds. |

With the rule as it is, `simulate --from 73000000 --seeds 5000` and `--from=-73001000 --seeds 1000` kept every promise, and
dropped 52,207 parts as overtaken. So did a full audit, with 36,800 transactions in its graph. Speed was not measured again.

## The whole hold

A hold began at staging, and was renewed only if half had gone. So a part that had waited 4 s for its sibling was lost to a
cut of 6 s.

| Option | Verdict |
| --- | --- |
| Always renew before COMMIT | A third round for every booking. |
| Keep renewing at half time, and protect for one and a half holds | One line, but every stranded key blocks for 15 s. |
| Renew after a tenth of the hold, and protect for that much more | A cluster whose rounds take over 1 s would renew for ever. |
| **A window of 1 s after PEND, and of half the hold after a renewal** | Chosen. Keys block for 11.5 s, or 15.5 s. A booking that is staged within 1 s pays nothing. |

The last half second is for the repeat of a lost COMMIT. Reading this code also showed that a deposed coordinator's RESTAGE
was answered "staged" without renewing anything. It now gets no answer.

## Round a broken link

| Option | Verdict |
| --- | --- |
| Use the relay's test of whether a connection answers | It takes up to 10 s on a quiet link, and does not see that only the way back is lost. |
| Send each repeat through every member of the collection | No state, but five times the messages just when a cluster is slow, and only paths with one stop. |
| **Probe the link when a group is silent, flood a probe if that fails, and keep the path** | Chosen. Its cost is for each pair of nodes and not for each part, and it finds any path in a cluster of up to 12. |

A slow but reachable node costs three small messages every 400 ms. A node starts at most ten floods a second.

Our first version probed only the node that it had asked and the one that it would ask next. A collection cut off from all
five members of a ledger shard then kept moving on to a member to which it had no path yet, and `aCancelGoesRoundABrokenLink`
failed at 15 nodes. Now all the members are probed, unless the node follows the leader itself.

It also sent every hop through the relay of a large cluster. That reaches a node only from its porter, so no detour could
go round that one link. Hops within a cell are now direct. `DetourRouterTest` breaks each link of a dozen relayed routes in turn.

Clients' requests and the catalog do not take detours. They hold no keys, and a client can ask another node.
