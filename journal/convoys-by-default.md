# Making convoys the default

[Convoys](convoys.md) were built behind `--convoys`. This entry has what stood between them and the default: what a cluster can do after `give-up`, a seed with a late erasure, what the existing tests found, and an attempt to remove the one case in which they are less available.

## The switch

`--convoys` became an option that can be negated, and is on. So a node that was started with it still starts, with no code for that, and `--no-convoys` turns it off. The simulator's default settings have it too.
`landfall dev` has the same settings, but forms no convoy: a group with one member has no voter to spare, and cannot take a new term to discard a share.

## Life after `give-up`

A tester found that `status` could say "Serving", that no backup finished, and that the group could not be dropped. All have one cause: a group that was given up only fell silent, and everything that had asked it went on waiting.
Reading for the same mistake found four more:

- An open transaction with a part there never closed once its shard had a new leader. That stopped **every cut,** and kept its atomic locks in living collections.
- A key whose expiry added to that collection never expired.
- The cluster's stream stopped for ever at the first change of it that a reader had yet to get.
- With a shard given up, the stream said that it was caught up while transactions landed.

| For its open parts | Verdict |
| --- | --- |
| Call them dropped, or refused as a removed collection does | An atomic transaction is confirmed while its parts are staged, and any other before the ledger has it. So a confirmed commit could become a loss or a partial |
| Call them committed | A successor commits the rest as soon as one part is committed, also those that were never staged |
| **They go along with the coordinator: staged when asked, committed or dropped when told** | **Chosen.** The coordinator's own node answers so, with no state. The other parts decide |

That alone would commit a booking whose check in the dead collection was never made. So one that cannot have been confirmed is cancelled: it is not atomic, and has a living part, of which none is committed. An atomic one may still land unchecked, as the manual already said of blocks.
A new transaction is lost before any part is asked. A refusal in the collection's name would not do, since the other parts are then discarded before the loss is durable, and a successor would be told "staged".

| For backups | Verdict |
| --- | --- |
| Giving up drops the collection | Frees the name, so a program that creates its collections at its start would go on with an empty one. And `export` gives no keys of a dropped collection |
| Begin a new full backup without it | No cut until that has ended, and the old chain still learns the new catalog |
| **The manifest notes the last cut that has it** | **Chosen.** Earlier cuts bring it back whole, which is the way to its data |

The drop needs a revision above all of the dead collection's, so that no old check passes in its namesake. Nobody knows that one, so it leaps by 2^40, as a restore does.
My first version refused callers from the node's own catalog. A test then created the namesake through a node that had not heard of the drop, and was told "given up". The refusal now asks the directory first.

The stream could end with `OUT_OF_RANGE`, or go on. Every reader is behind the failure, so the first would cost all of them their place in all the other collections. It goes on, and the change says `given_up`.

A shard cannot be done without: its outcomes are gone, and a cut needs it. All that needs a cut is now refused at once. Its names still get silence, since any refusal could be taken for their fate.

## The late erasure

The seed that showed it, 950000000002, no longer fails on the commit that recorded it. So I had the checkpoints of 47 such seeds say why a purge of the log was not done by its fourth try. Every line that I read named **a copy's pin.** There were two causes, and neither is in convoys. Their seeds only write more, and move more leaders.

| After the copy has arrived, the erasure ends in | Copies of about 15, 30 and 45 s |
| --- | --- |
| As it was | 33, 33 and 52 s |
| The checkpoints' doubling gap ends when the pins have gone | 31, 31 and 31 s |
| And a copy pins nothing once its receiver follows | Under 5 s in each |

I had guessed only the first. The constant 31 s then showed the second: a sender remembers a copy for 30 s after its last page, and pinned its log for as long. In a cluster that is growing, each node in turn has just sent one. `ErasureBesideACopyTest` has the scene.
That this was the seed's cause is an inference from its symptom, which was 1 to 46 s at each node of a cluster that had grown.

## What the existing tests found

The simulator's scenes and the system tests had never run with convoys. Most failures were scenes that need spread leaders, and [those say so now](test-changes.md). These were the product's:

| Test | Cause | Change |
| --- | --- | --- |
| Leaders stay if every log is as slow | A block that took a second was given up, so slow disks cost every busy group an election, for no gain | It is given up only once a share that has committed has waited for another, by a second more than twice its own time |
| Members of dropped collections are removed after a restore | A group that only keeps a number is dropped in the catalog alone. It stayed in the convoy, whose record kept it from being removed | It joins none |
| Two histories meet | Both had come to the same term, and MicroRaft met a second leader before the catalogs had stopped the nodes. Gathering only changed the terms | Such a request is dropped |
| A listing by `export` after `kill -9` | A follower holds the last block until the next mark, so the listing lacked a confirmed write, and exited with 1 | It applies the blocks that are whole in that folder |

In the simulator's overload a convoy carried 4,800 bookings a second, and two rounds 580. Once its loop was full the planner spread it, and the rate fell to that of two rounds. Only messages take time there, so the ratio means nothing, but the scene now requires that it falls no lower.

## Planted bugs

Of the fifteen that came with fusing, the scenes and unit tests missed two: `convoy-commits-as-it-arrives` and `convoy-the-shard-does-not-wait`. Both need a leader whose loops are unevenly busy, and no scene had one.
One now has. A member also stops at a share that is out of order, since that shows in no answer until a convoy is cut off there. Each was then seen to fail that scene.

## What has not been shown

All of this ran on a machine with ten to thirty runnable threads for each core.

- **The crash with 5,000 staged.** Staged transactions take two rounds, and the stall that strands them stops all fusing. With convoys on, one of the scenes failed because the leaders moved after it had chosen its coordinator, so it had stranded too few. All 10,592 that it had stranded committed, within 982 ms.
  The planner spreads a cell that fuses too few, so that can recur, and the suite plays these scenes in two rounds only.
- **The audit that drops unsynced writes** is in the suite with convoys, and gave no verdict in three tries. Nodes were shunned in turn, and the cluster was not serving again within the audit's two minutes. In one try `landfall resume` was answered over a minute after the cold start had asked for it.
- **5,000 new seeds.** A few hundred ran, and none failed.

## An attempt to remove the stop

One group with no majority, together with the loss of the leader, [stops every group that holds a share](convoys.md#when-a-group-has-no-majority). All that follows is reasoned, and not modelled.

**A node that has one share vouches for the block.** Let a follower acknowledge no share until its log has all of that block. A share that the old leader committed then proves the block whole. But a successor also commits what only one survivor had, and cannot tell that from a block that was answered with two nodes that are now dead.
It must land it, and the silent group may later elect a leader without it. So the share would have to be put back into that group's log, behind the same plain decisions. That is a second consensus under Raft. And a damaged member takes no entries, so its node could vouch for nothing.

**Only the keys of the held blocks wait.** A held joint has its revision, and may have been answered with it. A later write would have to leave those revisions empty, which every stream and backup takes for a hole. The plain decisions behind the share are in doubt too, and a shard's would lock names and tickets as well.

**A group that shares no unsettled block stops nobody.** This is the one that could work. If the run of whole blocks is the same with and without the silent group, it makes no difference to that group where in the run the end lies.
But it alone may have the leader's END, which is lower, and one group could take that while another takes the run. Rule 22's WITHOUT settles just that, so I tried to use it with no operator. Three things then break:

1. The others forget the convoy without that group, which comes back, finds that nobody knows, and discards blocks that were answered.
2. Two askers that miss different groups leave out both. A block that lacks both shares then lands, though neither group is dead.
3. The same happens if an operator later gives up a second group.

It needs a second kind of entry, a report that tells the two apart, and a model. It would spare only a dead group that had no transaction in flight, so never a shard or a busy collection, and the promises would need the same exception. Not built.

**Built: a mark frees a group.** A group learns that its last block is settled only from its own next entry, up to 200 ms later. It used to wait for the end although another group had reported a higher mark. It now logs that mark and serves. This needs no new form, since a leader that is elected again does the same.
So the stop takes the groups of the last few blocks, and no longer all that wrote lately. Under load that is still most of them.

So the default has this price, and P15, P32 and P142 name it as a known issue.

## A tester's runs

Each was made once with `testing/audit/under-load`, on cores that eight builds shared, at a load average of 100 to 200. So they say nothing of high rates or of times.

| Run | Result |
| --- | --- |
| TLS, four loops, outcomes kept for 10 s, expiry and a following backup; the leader killed, one group stalled, and both; 136,278 bookings | Every promise of the audit was kept, and the benchmark had no wrong answer. The stream's reader was refused, probably for falling behind a retention of 10 s for changes, so no restore was checked |
| The same with changes kept for 100 s; the leader stalled and killed, stalled and paused, and killed with its deputy | Every promise was kept, those of `transact` too, and the restored cluster was exactly its cut |

In the second the benchmark committed almost nothing. It dated its IDs when it drew them, which at a low rate is long before they are due, and the ledger rightly refused them as expired. That is mended.
Three restarted nodes took 87 to 113 s to catch up. One of them took 32 s just to start, so we blame the load, but did not show it.

A backup in a bucket was begun at cluster version 15, went on across the upgrade beside `transact`, and was rotated. The earlier build's follower stopped with a clear error. Restores to a cut from before the upgrade and to the last one had the right keys, and no name ran again.
Four kinds of idle follower stayed open across the first of those restores. Each was refused, and none skipped.

On six nodes, the leader was drained twice while single groups were stalled. Both drains ended, but the script then failed by a mistake of its own, so neither record was judged.

### A second tester's runs

Each was made once, with two loops, the quick compiler only, no trained cache, and about a hundred transactions a second. So neither eager compiling nor the client's extra streams were tried.

| Run | Result |
| --- | --- |
| The leader cut off alone, under a stall, with its deputy, and in each direction; paused; killed with its deputy. 4,451 were fused, and 181 shares discarded | Every promise was kept but `transact-shown` |
| Nodes of cluster versions 15 and 16 mixed, killed and cut off, and finalized while nodes were killed. 454 were fused | Every promise was kept |
| Six nodes, one drained while groups were stalled, and then the leader killed twice. Few were fused until five were left | The audit's promises were kept but `transact-shown` |

That promise broke four times, for a cause outside convoys: Java's `tx.check` took a staged value from the reads that come with the waiting room's pass. Such a run never counted. The client now asks the node.

Three earlier tries gave no verdict. In the last, a loop ran for 5 s and waited for a core for 151 s, and the gathered groups moved from one shunned node to the next. Linux shares the CPU among sessions, and `under-load` had all its nodes in one. Each now has its own.
