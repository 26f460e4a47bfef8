# Convoys: committing a booking in one round

**Status: built, and [on by default](convoys-by-default.md).** This entry has the design and [the plan](#the-build-plan). [Blocks and fusing, as built](#blocks-and-fusing-as-built) says where the code differs, and what it gains.

A *convoy* is a set of groups that one node leads. That node checks a booking in memory, each group logs its share in its own Raft log, and
the booking is answered when all those entries have committed. That is one round and one fsync in place of two.

The models changed the first design a good deal. It has [no anchor, manifest or fence](#the-candidates) any more, and a block is
[a list](#blocks-across-loops). They also showed [one case](#when-a-group-has-no-majority) in which a convoy is less available than two rounds, and which no rule removes.
[A review](#the-review) then changed some rules, and planned piece 5. **Where it differs from the rest, build what it says.**

## The problem, and how we know

A booking makes 12 crossings and 2 fsyncs in a row, on up to six machines, so the worst of them sets every wait. Profiles are flat, and [tuning](ceiling.md) is used up.

An earlier prototype, [kept with its runs](experiments/convoy/README.md), showed what one round is worth. It changed the real nodes of `4aa82043`, and had no holding, no order of blocks and no recovery.
All figures in this section and the next are that prototype's, and were not measured again. Each is one run's median second, as p50/p99 in ms, on a 32-core EPYC with fsync on. Only three of these runs had their answers checked.

| Variant | 5,000/s, p50 | 30,000/s | 60,000/s | µs of CPU a booking at 60,000/s |
| --- | --- | --- | --- | --- |
| Two rounds, three runs | 6.2, 4.8, 5.2 | 21/36, 17/32, 18/27 | 34/52, 30/46, 32/47 | 236, 190, 208 |
| No timers | 4.7 | 12/23 | 24/47 | 286 |
| All leaders on one node | 9.9 | 30/50 | carries 40,000 | |
| That, no timers, atomic transactions | 4.3 | 11/24 | carries 40,000 | |
| One node, one round, today's messages | 4.3 | 11/22 | carries 51,000 | |
| One node, fused, no timers | 3.3 | 8.8/19 | 23/48 | 170 |
| **That, free loops, two followers in bulk**, two runs | **2.4, 2.3** | **4.8/16, 5.0/16** | **7.8/33, 7.3/34** | 211, 189 |
| Four free loops, opaque blocks, two runs | 2.9, 2.8 | 6.1/17, 6.0/16 | 9.7/31, 7.0/20 | 171, 170 |

*Fused* means no ticket, message, receipt or watermark. *Free* means a thread for each of the leader's loops, with no cycle. *Opaque* means that followers log a block without looking into it.

On five busy 8-core machines in three zones, at 30,000/s and with every answer right, it had 18/35 and 15/30, against 60/648 and 66/837. Two rounds met more steal there, and on quieter hosts had 38/84.

Four results were against it:

- Killing the gathered node gave four seconds with a p99 of 995, 1,458, 2,015 and 2,540. Two rounds had one second of 270. Cold code and caches are the likely cause.
- When the leader's machine lost 2.65 cores, the median passed 200 at 22,000/s. The prototype could not move.
- With 2 ms round trips injected on one machine, the median at 30,000/s fell only from 36 to 26. That is unexplained.
- Three of five runs with four free loops had a worst second at 60,000/s with a p99 of 170 to 291. The worst of two rounds was 122.

It gains no multiple in CPU, bytes or peak rate, and nothing for a booking that spans convoys.

## The candidates

| Candidate | Verdict |
| --- | --- |
| Gather the leaders, and change nothing else | Harmful: see the table. Gathering must stay off until fusing works |
| One Raft group for the cell | The simplest, and the only one without the case below. But every collection must keep its own log, order and elections |
| Two members that only log | Saves 20 µs. The job says five replicas |
| An **anchor** logs each block's manifest and the convoy's end, and its successor has every group log a fence | The first design. Safe, by [convoy-anchored.pml](../testing/models/convoy-anchored.pml). But all groups stop whenever that one has no majority, even under a living leader |
| **No anchor.** Each share says how many groups its block has. Any group's log can hold the end, and a later term is the fence | **Chosen.** It has two kinds of entry and one role less, and one entry less in each block |
| Each entry names its block's groups | Lets a recovery skip some groups. Under load a block has most of them, and a mask of 300 costs 38 bytes an entry |
| A group that is asked closes itself in memory, in place of a fence | Rejected on paper. A sick group's new leader could close all the others and then die, and the living leader could no longer log its end |
| No marks: a follower applies what has committed | It would have to undo rows. Marks stay, but nothing waits for them |
| One thread decides | Needs no rule across loops, but the prototype's was full at 36,000/s. The list below is the same code on any number of loops |
| The last loop to check takes the open block's number, and each loop commits a part as it arrives | The prototype's way. Block numbers fall in a log, unless each loop counts what is on its way and holds back the rest |
| **A block is a list,** which is closed first and then committed by each loop in one step | **Chosen.** It costs one more hop between threads, and keys stay reserved until the block closes. Neither has been measured |

## The rules

A **joint** is a fused transaction. A **block** is a numbered list of joints, and a group's **share** is what a block writes there. Any other decision is **plain**.
A **mark** is a block number that is known to be settled. The **end** is the last block that counts.

### Joining

1. A convoy has an ID that is never used again, and a **roster**: its groups, each with its term, and the voters, which are the same in all.
2. Each group logs JOIN, with the roster. It does so only in that term, with those voters, while it holds nothing, and while no member is being changed.
   No block is made until every JOIN has committed.

### Blocks across loops

3. The ledger shard admits a joint, and its name is open from then on. Each collection checks its part and reserves its keys. Nothing revokes such a part, is staged behind it, or reads tentatively from it.
   If any part is hindered or fails, all are released and the transaction takes two rounds. So no loss is ever decided here.
4. When all parts have passed, the **shard** decides, behind the same gate as any commit, and adds the joint to the open block.
5. Closing a block fixes its list, and so the number of its groups. Each loop takes the blocks in order, and commits all its parts of one in one step.
   A part that only checks still gives its group a share, which may be empty. Its commit overtakes revoked rivals as any other does.
6. Once all collections have done so, each shard writes its joints' rows, with their revisions, as its share of the same block.

### Holding and settling

7. A share is logged whole in one entry, with its block's number and count of groups. A replica **holds** it, and all plain decisions behind it, until it knows that the block is settled or within the end.
   Plain decisions with nothing held ahead of them apply at once. They have no block, and wait for no other group.
8. A block is **settled** once all its shares have committed in the roster's terms, and the block before it is settled. An answer leaves once its own entry has committed and every share ahead of it in its group is settled.
9. The leader's own replica applies a settled block at once. Followers learn of it from the mark in the next entry, and an idle group gets an entry for that. A replica's mark never falls.

### Ending

10. The leader **gives up** at its last settled block, and settles nothing more. It does so when any group's term ends, when a block has been unsettled for too long, when anybody asks about the convoy, and by plan.
    It logs END in every group that it still leads. **Each takes effect when it commits there.**
11. END applies what is held through that block, and discards the rest, with the plain decisions behind it.
12. A leader that has a share beyond the end, even if only in its memory, appends nothing after END. Once that has committed, it takes a new term. Its memory, its tickets and its provisional revisions rest on what was discarded.
13. A group **reports** its end, if it has one. Otherwise it reports only from a later term than the roster's: its mark, and each held block with its count.
14. A leader of a later term serves nothing while it holds a share. It asks the roster, and takes any end that is reported. If *all* have reported none, the end is the longest run of whole blocks above the highest mark.
    A block is whole if as many groups hold it as it counts. It logs that END in its own group.

### Forgetting, and members

15. A group keeps a **record** of each convoy, beside those of later ones, until every group of the roster has reported an end or knows nothing. Then it logs FORGET.
    Its leader asks for those reports, and finds its own end by rule 14, also if it holds nothing. It never asks while the convoy is open in its own term.
    Every message and entry about a record names its convoy.
16. Only a leader that a round has confirmed may say that it knows nothing. That counts as holding no block.
17. While a group has a record, it is not removed after a drop, and no voter is moved by plan. A voter that is lost for good is replaced all the same.
    So a group that is dead for good keeps a record alive in the others, and with it their voters in place. `status` must say so.
18. A handover needs no rule for safety. For speed, the leader first stops admitting, waits briefly for its blocks to settle, and gives up. Nothing is discarded then, and the next convoy may have the same terms.
19. Records, marks and held entries are saved with the applied index, in the same write, and travel in every copy. A copy replaces them.

### Export

20. `export` applies a copy's whole log by rules 7 and 11, and writes out its records and what it still holds. It never chooses an end. `import` does, from all the copies:

| The copies show | Lands | The rest is |
| --- | --- | --- |
| an end, in a copy that is known to be complete | through that end | left out |
| none, and all copies are complete | the longest run, as in rule 14 | left out |
| none in a complete copy, and some copy may lag or is missing | the longest run. An end in a lagging copy counts only as a mark | **in doubt** |

A block can land although a lagging copy lacks its share. `import` must report that as it does any missing write.

### Why it is safe

**There is one end.** The leader names only one, and logs it only in the roster's terms. An end is computed only when every group has reported from a later term, without the leader's end.
By then neither that end nor another share can commit anywhere, so all who compute it see the same blocks. A higher mark only skips blocks that were whole.

**It includes all that was answered.** A settled block has committed in all its groups, as have those before it, so it is within either kind of end. A block within the end is whole. One beyond it was never answered or applied.

**Whatever a decision rested on survives with it.** A joint is listed after its checks, so it is in a later block than any write that they saw. It has a share in each group that it checked, behind the plain decisions that it saw there.
A plain decision rests only on its own group's log and on answers. The end cuts each log at one place, so no revision has a hole.

**The serial order stands.** A joint holds all its keys when its shard decides, as a transaction does when its last part is staged. So [the design's argument](../docs/design.md#why-that-is-serializable) applies unchanged, and so does that for cuts.

## When a group has no majority

Today a collection with a majority always goes on. An ordinary part frees its keys after its hold, and an atomic one locks only its own keys.

| Fault | With an anchor | By these rules |
| --- | --- | --- |
| Whole nodes fail | All groups have the same voters, so all have a majority or none has | The same. Rule 17 keeps it so |
| One group has no majority, and the leader lives | If that is the anchor, **every group that holds an entry stops** | The others end the convoy and go on, most after an election |
| One group has no majority, and the leader is lost before its END has committed in any other | Every group that holds an entry stops | **Every group that holds a share stops, until that one has a majority again** |

**The last row breaks the promise that a collection frees itself after a hold.** The whole collection waits, for reads too, and no timeout ends that. None of the README's seven promises is broken, and no answer is wrong.

No rule can mend it while groups commit apart. A group that holds a share cannot tell two histories apart. In one, the silent group committed its share and the booking was answered, so discarding it loses a confirmed write.
In the other, the silent group never had it, so applying it makes a partial with no rival. One round leaves no time to record which. Only a log or an election that the groups share would, or a copy of every part in every group.

It takes a member that is bad while its node is up, in one group and not in another, and then enough faults to take both that group's majority and the leader. For example, one member's rows are damaged, and the leader and one more node die.
A power cut that damages three members of one group does it too. If that group never comes back, the way out is a restore or `export`, for the whole cluster. Today the other collections would go on.

So a convoy should keep some slack: **it runs only while the same nodes have running members of all its groups.** The leader gives up as soon as they differ, and starts the next convoy without the odd group.
That leaves the faults that come together, or within the time that it takes to notice the first. This rule is not modelled. The case belongs in the known issues from the day that convoys are on.
The review found this slack too little, and [replaced it](#the-stop-and-the-promises).

## The holes that were found

*Search* means that Spin found it in rules that I believed. *Reading* means that I found it while writing a model or reading the code, and then planted it to see the model fail.

| Hole | Found by | What failed | Rule | Model and flag |
| --- | --- | --- | --- | --- |
| Only the anchor could end a convoy | Reading | A collection with a majority and a living leader held an entry for ever | 10 | anchored, `REACH_WAITS_FOR_THE_ANCHOR` |
| Parts committed as they arrived | Reading | Block 2 came before block 1 in a log, so an end at 1 leaves a hole in the revisions | 5 | loops, `BUG_COMMITS_AS_IT_ARRIVES` |
| The row needs revisions, so it is a step later than the parts | Reading | The parts landed and the row did not, so a resend would land again | 6 | loops, `BUG_THE_SHARD_DOES_NOT_WAIT` |
| A part that only checks has nothing to log | Reading | A joint survived, and the plain commit that it had read did not | 5 | loops, `BUG_A_CHECK_LEAVES_NO_ENTRY` |
| The prototype ignored revoked parts, and left the name free | Reading | A revoked part landed over a joint's write. One name landed twice | 3, 5 | loops, `BUG_SPARES_THE_REVOKED`, `BUG_LEAVES_THE_NAME_FREE` |
| "A replica applies only when its own log says so" | Reading the code | `LeaderLog` promises that an entry is applied before a task runs, so scans and saves would have cost a second round | 9 | disks: the early release is safe, and `BUG_A_MARK_MAY_FALL` is its trap |
| A joint was decided on whichever loop was last, and the gate is on the shard's | Reading | With a gate at admission, a cut held a joint without one that it had read | 4 | cut, `BUG_GATE_AT_ADMISSION` |
| "PROBE waits until nothing is held" | Reading | Under load that is never. Only what a successor inherits matters, and rule 14 covers it | 14 | cut, `BUG_PROBES_WHILE_HOLDING` |
| "A group remembers until it has the end" | Reading | With no anchor, a slow group then found nobody who knew, and discarded a block that another had applied | 15 | next, `BUG_FORGETS_AT_ITS_OWN_END` |
| A dropped group was removed with its record | Reading | The same, since any node answers for a removed group | 17 | next, `BUG_REMOVED_WHILE_IT_REMEMBERS` |
| A follower said that it knew nothing | Reading | It had not yet applied JOIN, and a whole block was discarded | 16 | next, `BUG_A_LAGGING_REPLICA_SAYS_UNKNOWN` |
| A group moved once it had its own end | Reading | Two dead nodes took its majority, and a group with one waited for it | 17 | members, `BUG_MOVES_AT_ITS_OWN_END` |
| The leader answered for a group that had yet to join, and then joined it | **Search** | The asker forgot the convoy and moved. The other then logged a share, and waited for ever | 10 | members, `BUG_ANSWERS_AND_THEN_JOINS` |
| `export` took the longest run | Reading | One lagging copy silently removed answered blocks from all the complete ones | 20 | export, `BUG_A_LAGGING_COPY_REFUTES` |
| `export` believed any end | Reading | An END that never committed was lower than the real one | 20 | export, `BUG_TRUSTS_THE_END_OF_A_LAGGING_COPY` |

Wrong guesses:

- That `proceed-without` must choose an end. Within two bad replicas it loses no committed entry, so to a convoy it is one more election. The same goes for old, damaged and emptied disks, given rule 19.
- That the entries of two-round transactions need block numbers. They only wait in line.
- That `import` would go wrong if it counted whole blocks in spite of an end. I planted that, and the model held: a block that is whole in the copies has been discarded by none of them. The flag is gone.
- That a lookup's answer without a round could show a held row. `LedgerRecord.isCommittedForGood` asks whether the row was read from the store, so it cannot.
- My first check of progress let faults happen until a group had its end. So a state that only a fault could leave was never judged. The faults now end at a step of their own.
- With sending as a step, the search of convoy-next.pml did not end in four minutes. A report is now sent as soon as it may be.

## The searches

[The models' README](../testing/models/README.md#convoys) says what each one checks. Sizes are in stored states.

| Model | In every run of the tests | Planted mistakes, all caught | Larger bounds, searched once |
| --- | --- | --- | --- |
| convoy | 5,084,536 | 12 | Three blocks: 83,203,192, with hash compaction |
| convoy-loops | 1,772,688 | 8 | All nine shapes of each transaction: 9,833,874 |
| convoy-next | 4,608,167 | 7 | |
| convoy-cut | 90,285 | 5 | |
| convoy-members | 38,548 | 6 | |
| convoy-disks | 2,419,009 | 8 | Five faults: 6,318,056 |
| convoy-export | 742,174 | 3 | Two lagging copies: 3,082,328. Three blocks: 9,865,005, with hash compaction |
| convoy-anchored | 1,678,291 | 10 | |

None found an error. Hash compaction can miss a state, so those two are not proofs. The 96 searches of a test run take about 280 s of CPU, most of it in the C compiler, and the largest needs 510 MB.

**Not modelled:**

- The models together. Each assumes what the others show, and all take Raft as given.
- Time: when to give up, and the slack above. Holds start again with each new term, so a convoy that failed again and again could keep a hold from running out. The next convoy must back off, and leave out the group that failed it.
- `add`s and their bounds, ranges, whole-collection checks, timers, LAST, contests, turns and tentative reads beside joints.
- What a loop does with reserved parts when the convoy ends. By hand: a block that lacks a share can never be whole, so they are released.
- Several shares in one entry, which only commit together. Two convoys at once, which share no group.
- A cut's revisions and feeds, backups, erasure, a rolling upgrade, and the replacement of a lost voter in rule 17.
- Losses beyond two bad replicas in a running cluster, as after a wrong order. An end below a replica's mark would show one, and must stop that member.
- In export: plain entries, missing copies, and the records of more than one convoy.

## The build plan

Names that exist were checked against the code of `2a6442d5`. The others are proposals.

### Forms

All wait behind `ClusterVersion.CONVOYS`, which is checked in one place: before a leader logs JOIN. That is 14 if it lands before 14 is released, and otherwise 15.

A convoy's entry begins with the number 127, which `CollectionReplica.Decision` and `LedgerReplica.Decision` must leave free. The directory never joins, and its entries begin with a length, so it must not be tested for that.
Any other entry is plain, as today, so a group in no convoy pays one comparison.

| Form | Content |
| --- | --- |
| `ConvoyId` | The roster's lowest group, its term, and a count within that term |
| Entry JOIN | ID, voters, and each group with its term |
| Entry SHARES | The mark; the length of the plain decisions that come first; for each share its block, count of groups and length; then the decisions. A share's length includes the plain decisions behind it. With no decisions it is a mark. It belongs to the last JOIN |
| Entry END | ID and block. It is never held itself, and touches only that convoy's shares |
| Entry FORGET | ID |
| Collection decision `LAND` | The packed name, the body, the revision and the `WriteMetadata`, as in the prototype. A shard's share is today's `PUT` |
| State row `convoys` | For each record: the roster, the mark, and the end if any |
| State row `held` | The held pieces in order, each with its block, count and bytes. `applied` stays Raft's index, since the fast path and `lead` need that to advance |
| `ToGroup.AskConvoy` | ID |
| `ConvoyReport`, as the answer | ID, group, and one of: an end; a mark with the held blocks and their counts; nothing known |
| Export | `UnderWay` facts for each record, and for each held piece the rows and facts that it would change. A new export format |

Backups read only the keys and the history, so they hold no record and nothing held. A group joins no convoy while it is being restored.

### Interfaces

Land these first, with the forms and their frozen bytes. They go in `core.runtime`, which collections and the ledger already see.

```java
/// Piece 1 adds these to Replica.
void release(ConvoyId convoy, long settled);   // rule 9
boolean holdsShares();
List<Roster> convoys();                        // its records
Optional<ConvoyReport> report(ConvoyId id);    // empty while rule 13 forbids one

/// Piece 1. Rule 14, written once for recovery and for import. Empty while reports are lacking.
static OptionalLong ConvoyEnd.of(Roster roster, Collection<ConvoyReport> reports);

/// Piece 2 implements it, and piece 4 calls it on the shard's loop. ProposalBatcher.convoy() gives it, or null.
interface Convoy {
    boolean takes(List<Integer> collections);
    void check(Joint joint);     // has each collection's loop call Joint.check, and then the shard's Joint.checked
    void list(Joint joint);      // rule 4
    void release(Joint joint);   // has each collection's loop call Joint.release
}

/// Piece 4 implements it. Each call comes on the loop of the group that it is about.
interface Joint {
    int shard();
    List<Integer> collections();
    int bytes();
    void check(int part, LeaderRole collection, Runnable done);
    void checked();
    void commit(int part, LeaderRole collection);   // within the share
    void record();                                  // within the shard's share
    void release(int part, LeaderRole collection);
    void abandoned();                               // the convoy ended before record(), so it takes two rounds
}

/// Piece 2 implements it, one for a node, and pieces 3 and 5 call it from any loop.
interface ConvoyLeader {
    ConvoyLog open(GroupContext context, Replica replica, LeaderLog log, Runnable resign);   // for each term
    void form(List<Integer> groups, List<Integer> voters);
    void drain(int group, Runnable ended);   // rule 18
    void giveUp(ConvoyId convoy);            // rule 10
}
```

`ConvoyLog` is a `LeaderLog` that wraps the group's own. It also takes END and FORGET from piece 3, with or without a running role.

### The five pieces

**1. Holding, and stopped nodes.** New `HeldEntries`, `ConvoyEntry`, `ConvoyEnd`. Owns `Replica`, `OfflineReplica`, `StoppedNode`, `UnderWay`, `StagedVerdicts` and `ExportProof`.

- `Replica.apply` and `OfflineReplica.apply` each have their own loop over `applyDecision`. Make them one, through `HeldEntries`.
- `appliedEntries` must count an entry only once all of it is released, and never one without decisions. `RowCache.trim` drops the leader's rows by that count, against `ProposalBatcher.openEntry`. Counting a held entry would lose a write from the leader's view.
- `Replica.save` does nothing unless the index has advanced. After `release` it must save at the same index, or `readRows` and a new leader's lookups read old rows. `release` also calls `applied` and schedules a save.
- `startSave` and `OfflineReplica.save` write both rows. Held bytes count in `UnsavedWrites`, but must not make `isBacklogged` refuse the entry that would release them.
- Two replicas at one index may now differ, so whatever compares them must compare at equal marks.
- `import` chooses the end before `StagedVerdicts.choose`, since held pieces stage and commit parts too. `ExportProof` already knows which copies are complete.

**2. Blocks and settling.** New `LocalConvoys`, `Block`, `ConvoyLog`. Owns `ProposalBatcher`, `LeaderRunner`, `GroupContext` and `LoopGroupContext`.

- `ProposalBatcher.startShare(block, groups)` notes an offset, and `decideQuietly` does not seal until the share is over. So bound a block's bytes by `SizeLimits.fullBytes`. An empty share must still make an entry: `start` turns an empty round into `confirm`.
- `ConvoyLog` tells the convoy of each commit. It calls back in order, once the shares ahead are settled and `Replica.release` has run. That delays `confirm` too, and so every `answer` and `afterCommit`, with no change in their callers.
  Keep `appendToApplyLater`: the release may then wait for `applyCommitted`.
- A round's room is taken until it settles. That cannot deadlock, since a group that has yet to log the lowest unsettled block has only settled ones in flight.
- The open block is the only state that loops share. Close it, and post it to the loops, under one lock, so that they get blocks in order. Close the next when the shards have written the last.
- Rules 2, 10 and 12 are here, with marks for idle groups, the timer for giving up, and the back-off.

**3. Ends.** New `ConvoyEnds`, one for a node. Owns `GroupStateMachine`, `LocalGroups`, the messages, `Leadership`, `StateMachine`, `RaftLeader`, `ConfigChanger`, `GroupRemoval` and `InjectedStalls`.

- `GroupStateMachine.lead` wraps its `TermLog`. If the replica holds shares, it waits for END before `replica.save` and the `LeaderRunner`. Letters wait in `early` meanwhile, as they do now. `follow` gives up.
- `handle` answers `AskConvoy` before it looks for a runner, or two new leaders would wait for each other. It gives up first if this node leads that convoy. "Nothing known" goes through `confirmLeadership`.
- `ConvoyEnds` asks once for all the groups that its node leads, so 300 groups cost 1,500 questions and not 90,000. It asks again until it can forget.
- `Leadership` needs a way for one group to take a new term. `RaftLeader.stepDownAbruptly` is near it, but the same node should stand again at once.
- `ConfigChanger.step` asks the state machine before it changes members or moves the leadership, which drains. `GroupRemoval.ask` waits for the records. The slack rule reads `RaftLeader`'s followers.
- While a stall is injected nothing is fused, so the fault hook and the demo still make true partials. A test of this piece must be able to stall one group *inside* a convoy too.

**4. Fusing.** New `FusedTransaction`, which is the `Joint`, and `FusedParts`. Owns `Coordinator`, `TransactionTable`, `CutGate`, `LedgerShard`, `CollectionLeader`, `PartTable`, `LockManager`, `LivePart`, `CollectionReplica` and `CommitHistory`.

- It branches off in the last arm of `Coordinator.submit`, so every rule of names comes first. A request about a name whose joint is open waits, and is then served afresh. That concerns every caller of `TransactionTable.ofName` and `ofId`, also in `LedgerRecordLoader`, `OrphanResolver` and `PartialsHandler`.
- Split `LockManager.consider` into a verdict and its effects, and `PartTable.commit` into the writes and the receipt. Both ways then use one copy. The prototype's `isUnhindered` and `commitLoose` are second copies, and must not be taken over.
- Start with no fusing for repairs, ranges, timers, drops, whole-collection checks, provisional checks that would wait, parts over 4 KiB, or a collection that has revoked parts or a waiting drop. An older waiter for a key hinders a joint, or joints would starve it.
- A staged `add` can be revoked between a joint's check and its commit, so the commit must still pass `overtakeRivals`, within the share. `LivePart.isRevocable` is false for a joint's part. A drop, and a range or whole-collection lock that comes later, must see its reservation.
- `TentativeValues.hasCommitted` goes by the replica's revision, so a held write stays provisional with no change.
- The joint is listed only if `CutGate.allowsCommit`, and RESUME advances those that waited. `CutGate.pause` awaits the listed ones, `closed` includes them, and each raises `CollectionTracker`'s revisions.
- The row is written through `LedgerShard.record`, so the feed has it. The answer goes through `proposals.answer`, and never through `context.reply`, as today's early answer in `WaitingCallers` does.
- It counts the transactions that go each way. Every checker fails if either was rare.

**5. Who leads, and how fast.** It needs only `form` and `drain`. [The review](#piece-5-who-leads-and-how-fast) has its plan.

### The order

1. The forms, the interfaces and `ConvoyEnd`, in one commit.
2. All five at once. Pieces 2 and 3 can test against a joint that only writes a key, and piece 4 against a `Convoy` on one thread.
3. Pieces 1, 2 and 3 together in the simulator, with that joint, and with the models' `BUG_` flags as planted bugs. Elect and stall single groups, since faults of whole nodes seldom leave a block in part.
4. Piece 4 joins. Then the torture, backups, `export`, a rolling upgrade, and the test that drops unsynced writes.
5. Measure the list and the extra hop against the prototype. Only then turn gathering on.
6. Afterwards, by the bottleneck: opaque blocks for followers, and less work on the leader's loops.

## The review

A second engineer read this entry against the code of `9dba5fcf`. **All that follows is reasoned, and not modelled or run.** Its thresholds are first guesses. It found no wrong answer or lost write in rules 1 to 20.

### The stop, and the promises

A group stops when it holds a share, the roster's term is over, no group with a leader has an end, and some group of the roster has no majority. That one need share no transaction with it.
Under load nearly every busy group holds a share, the shards too. So all the cell's bookings stop, and so do cuts and backups.

**No promise allows that.** [P32](../docs/promises.md) excuses only the keys of an atomic transaction, which its caller chose, and P142 says that other keys are served. P15 breaks too.

**The faults need not come together.** Let two nodes be down for an hour. The other three run every group, so the slack above is met. The leader then finds a damaged row, and restarts itself without that group before an END commits.
That one fault takes both the leader and the group's majority. Nor is damage needed: a rebooted node counts again group by group, so whole nodes can also leave some groups with a majority and some without.

| Remedy | Verdict |
| --- | --- |
| The same five voters, and one log on each node | Not enough. If one of three survivors has a block, it may have been answered. Or another majority may elect a leader without it, in one group. The nodes would have to agree on the end, and copy the block: a second consensus under Raft |
| Lock only the keys that are held | An answered joint has its revision, so no later write can be numbered without leaving empty revisions. The plain decisions behind it are in doubt too. And ordinary keys would still have no hold |
| Fuse only atomic transactions | Still stops other keys, and gains nothing by default |
| **Keep a voter to spare** | **Recommended.** It leaves a smaller case, which stays a known issue against those rows |

21. A convoy runs only while **four nodes count in every one of its groups:** confirmed, caught up and not stalled. After any one fault every group then has a majority, and the convoy ends.
    The stop now takes three bad members of one group, two of which fail before a convoy can end, as in a power cut that reveals damage. The price is two rounds while two nodes are down.
22. An operator can **give a group up for good.** The end is then the longest run of blocks that lack only such groups' shares, and those groups never serve again. Without this, one dead collection ends a cluster whose other collections go on today.
    A count cannot show whose share is lacking, so **SHARES must identify its block's groups.** Settle that, and model this rule, before the bytes are frozen.

### Further holes

| Where | What goes wrong | Rule, and piece |
| --- | --- | --- |
| Cells of six to nine | `ReplicaBalancer.level` gives groups different fives, so hardly any booking lies within one roster | Such a cell stays spread, until placement keeps the busy groups on one five. 5 |
| Replacing a voter | Groups move eight at a time, so their voters differ for as long as that takes | Spread meanwhile. 5 |
| Drains and drops | Under load a group always has a record, so rule 17 never lets it move or be removed | A drop or a new placement drains the convoy, and the next leaves that group out. 2 |
| A dead group | Its record pins the others' voters, though today they "serve and move" | After a minute, a group that has its end may leave a draining node. That gives up what `BUG_MOVES_AT_ITS_OWN_END` guards, for a dead group only. 3 |
| Many collections | Every group logs and saves the whole roster: 10,000 groups make 100 million items. Each new collection needs a new convoy | Take the shards and the 512 busiest, and add newcomers at most every 10 s. Save the roster apart from the mark. 1, 2 |
| Slow lookups | One part waits for its store while the others hold keys that nothing revokes. No timer covers a joint that is not yet listed | Load all parts before any reserves. Release a joint that is not listed within 100 ms. 4 |
| Adds and contests | `overtakeRivals` may take several entries, which a share cannot. It also logs a contest under a ticket, which a joint lacks | A revocation that is due stops fusing, and waits until no joint has keys in that collection. A joint then never overtakes or contests. 4 |
| Ranges and drops | `lockWholeFromNowOn` finds writers in `PartTable.live`, and a drop waits for `open`. `wound` and `reportOverdue` write to a holder's ticket | A joint's part is in `live` and `open`, has its range requests, and is skipped by those two. 4 |
| Tentative reads | `writeAhead` shows any staged holder, against rule 3. A release logs nothing, so it wakes no waiter | Exclude joints there, and call `proposals.request` on release. 4 |
| Turns | `letIn` ends the caller's turn, so a joint that falls back would have lost its place | End it at the commit. 4 |
| Expiry | A part with no timer can still cancel a key's adds. Building a part with one already logs the clock | Both tests of `ExpiryGuard` are in the verdict. Exclude timers before `PartTable.add`. 4 |
| Erasure | The row `held` has values that no sweep sees | Safe only if the save before a sweep rewrites that row, or deletes it once empty. Test it with a discarded share. 1 |
| Upgrades | JOIN is not the only new form | Piece 5's row and report wait for `CONVOYS` too, and cells stay spread until then. Probes keep their bytes. 5 |

Backups showed no further hole. They read applied rows, and a cut's last report goes through `proposals.answer`, so it waits for its blocks. For rule 12, `LeadershipTransfer.endTerm` already steps down and stands again.

### Piece 5: who leads, and how fast

Today's code works against a convoy in four ways:

- `Elections.stagger`, `ProgressTracker.fittest` and `ConfigChanger.deputy` each hash the group, so a lost leader's groups scatter.
- `RaftWorker.takeHandover` lets five busy groups a second leave each loop. So 320 on four loops take 16 s, in which few bookings can fuse.
- The directory weighs every 5 s and wants a reason four times, its `Condition` has no steal, and shunning for steal begins only at 35%. So a leader that loses a third of its CPU may stay.
- Load is counted in messages, and a joint sends none. A full leader would look idle.

Build it in this order. Steps 1 to 3 need no convoy.

1. **One order for each cell.** A new catalog row, `Lead`, has the cell's nodes, best first, and whether it is gathered. It is overwritten, and `Groups.Placement` carries it.
   In a gathered cell it replaces the homes and those three hashes. The first sound node leads, and the next is the deputy, with no word from the directory. The third leads the directory, so that one death does not take both.
2. **`NodeHealth` and `Evacuation`** replace `Shunning`, `LeaderFitness.handOverIfUnfit`, and the deputy, warming up and back-off in `ConfigChanger`.
   A node is sick if it has stalled, or most peers accuse it while its loops have room. Steal and load never make it so. Keep the limit of two, one fixed rest, and `mustStepDown`. P85 and its page change with this.
3. **`LeaderPlan`,** a pure function, replaces `LeaderPlacer`, `Gathering`, `LeaderNodes`, `HomeAssigner`, `LeaderBalancer`, `LaneLoad` and `NodeSpeeds`. It orders nodes by preferred zone, and then by cores less steal.
   A spread cell still needs even lanes, and many one-loop nodes still gather by role. Reports gain cores, steal, the busiest loop, parts in place of messages, and the share of transactions that could fuse.
   A gathered leader reports each second. It loses its place once the deputy has had a quarter more capacity for 2 s, and then not again for 30 s.
4. **Gather only if it pays:** rule 21 holds, the cell has five nodes with two loops or more, no group is moving, and nine transactions in ten could fuse. With several cells they seldom can.
   Spread once that fails, or the busiest loop is over 70% for 2 s. Gather again after a minute, doubled at each spreading, as `Gathering` does. A leader that cannot form a convoy for 5 s spreads by the homes, which needs no directory.
5. **Move a convoy whole:** `drain`, hand over all its groups at once, outside `takeHandover`, and `form` when they have arrived or 250 ms have passed. SIGTERM does the same.
   `Elections.meet` lets the longest log go first, so the deputy will lose some groups. Their winners hand them on at once.
6. **Pace.** While a node leads a convoy, `LoopLoad.beatShare` is 0, `SyncPace` drops its floor of 1 ms, and `TurnScheduler.request` wakes the loop's own worker. Delete `LedgerPace`.
   The last two nodes of the order take the prototype's beat of 4 ms, but only while they lead nothing and the first three are sound. So the deputy is never in bulk.
7. **Clients.** `NodeChooser` needs no change, since any node forwards. But the prototype ran with four streams to the leader, and Java's default is one. Open more as a link fills.
8. **Warm the deputy** last. Profile the four slow seconds first, since cold code and caches are only a guess.

Test `LeaderPlan` as a function: constant load must reach no moves. In the simulator, kill the leader and expect one node to lead all its groups, also without the directory.

## Holding, ending and giving up, as built

Pieces 1 and 3 follow rules 7, 9, 11 and 13 to 22. [The design](../docs/design.md#held-entries-and-recovery) has them in short. This section has the choices that the plan left open, and where the code differs from it.

### Whose share is lacking

Rule 22 needs to know whether a block lacks only shares of groups that are given up. Every share pays for that, and under load a block has up to 300 groups.

| A share carries | Bytes | Verdict |
| --- | --- | --- |
| A mask of the roster | 38 to 66 | Exact. But a share is often only one booking's part |
| Its neighbours in the block | 2 to 4 | Wrong once three in a row are missing: the middle one may be alive |
| Sums of powers of the positions | 1.25 for each group that may be given up | Exact, but only up to a number that the format fixes |
| **The count, and the exclusive or of a 64-bit hash of each group** | 9 or 10 | **Chosen** |

A recovery takes the holders out of that digest, and asks whether the rest lies in the span of the given-up groups' hashes. A block that was answered always passes. With no group given up only the count matters, and with one the test is exact, since no two groups have the same hash.
With *k*, another block passes with a chance of 2^(*k*−64). So the command stops at 16. `ConvoyEndTest` tries 2,000 sets among 520 groups.

### Rule 22 was not enough

[convoy-given-up.pml](../testing/models/convoy-given-up.pml) holds in 6,160,529 states, and catches six planted mistakes. Both holes below were found by reasoning while writing it, and then planted.

- **Groups hear of the order at different times.** One that has not may still take an end from the dead group, or count its shares as lacking, while another leaves it out. The two then end at different blocks.
  So each group first logs WITHOUT, and takes no such end after that. An end leaves a group out only once every other reports that same set.
- **With a shard and a collection both given up, a block may have had no other group.** Nobody holds it then, so the run stopped there, and lost later blocks that were answered. My first model hid this, since one living group was in every block.
  With two or more given up, only a block that somebody holds can end the run. If none does, the end is the highest number, since reports may differ in their marks.

The price is that a transaction which was never answered may survive, though it read something in a dead group that never committed there.

Giving up is an event of the catalog, and every member of that group stays silent once its node has heard. A majority of them that came back before hearing could serve for that long. The order is trusted as `proceed-without` is.
Nothing undoes it, so a node takes it only for a group that one of its own convoys has awaited for five seconds. The group's rows stay, and `export` never calls its copy complete.

[convoy-spare.pml](../testing/models/convoy-spare.pml) checks rule 21 in 8,855 states. It finds the review's case against the earlier slack of three, and the case that remains with two faults at once. It assumes that the cluster reacts between faults, so it says nothing of how long that takes.

### Where the code differs from the plan

| Plan | Built | Why |
| --- | --- | --- |
| Held bytes count as unsaved | They count once they are applied | Saves alone must be able to free all that counts. The leader's rounds in flight bound what is held |
| Only leaders answer | Any member answers if it has the end | That is committed, so a group with no majority can still free the others |
| Nothing about a leader that is elected again | It first logs its mark | It may know a mark that no entry has. It holds nothing, so it serves and joins the next convoy, while its followers still hold |
| No planned move while there is a record, but a lost voter is replaced, and a draining node left after a minute | One rule: a record keeps the voters for a minute | Records go in milliseconds unless a group is dead. Moving is safe, and costs only availability |
| `ConvoyLog` takes END and FORGET | `ConvoyRecovery` appends them to the term's own log | They change no decision, and must not wait for a role |
| Questions go through the gateway | `ConvoyEnds` sends its own, again after 50 ms and then ever less often | A gateway waits 0.7 to 2.1 s before it asks again |

A question to a leader that cannot answer yet is kept until it can, so the usual recovery needs no second one.

### Export

A whole file for each possible end would multiply the room that an export needs, and raw held entries would need raw rows to be applied to. So `export` applies each held block in its scratch store, notes which rows that wrote, and adds one line with those and with what is then under way.
`import` chooses the end, and everything after that sees the file as it is at that end. A shard that holds anything speaks in the collections' files only as the oldest of copies, since the end may change its answers.
Only a file with a record of a convoy has format 6, so an earlier build still reads the exports of a cluster that formed none. `set-aside` lists a held share like any entry of a log.

### What the tests showed

A node's groups share its log and its packets. So the simulator can now mute one group on a link, and `BlockSplitter` does that just before it strikes the leader. Each run must end with nothing held and no record of a past convoy, and `EqualSaves` compares members at equal marks.

With leaders spread, 120 seeds fused only 1% of their transactions, and showed little. With leaders gathered, 200 seeds had 987 leaders that inherited shares and 328 that discarded one, and found no fault in these pieces.
One of them failed in the check of erasures, which read nodes that had started from old disks. That has nothing to do with convoys, and the check now leaves those out.

Seventeen mistakes are planted as `convoy-*.patch`, and the scenes and unit tests catch each. Two went unnoticed until they got scenes of their own: a release that starts no save, and the mark that a leader keeps to itself.
`SeededExportTest` kills real nodes in mid-block, after an upgrade, drops, erasures and range deletes, and imports the exports of three to five of them.
Its first seed still passed in one run with an import that lands no held block, and I have not found out why. It requires only that some file holds a block, and that file may not be the best copy. So only `ExportedConvoysTest`, on files made by hand, is known to cover that choice.

## Blocks and fusing, as built

The loops' machinery is in `server.convoy`, and starts at `RunningConvoy`. The rules are in `FusedTransaction` and `JointParts`.

| The plan | What was built, and why |
| --- | --- |
| All of it in `core.runtime` | Only the interfaces are. The first version was there, and `ArchitectureTest` refused its atomics, since the protocol knows no threads. Moving it also removed an adapter for loops |
| The planner calls `form` and `drain` | A node forms a convoy by itself, of what it leads. A handover asks `hasFragileWork`, and that drains it. So the planner only says who leads |
| Load all parts before any reserves | Not built. It would cost every booking two more hops between threads. A joint is released after 100 ms if a store or a cut holds it up |
| Release any joint that is not listed within 100 ms | Built first, and wrong. On a starved machine over 1,200 joints timed out around one change of leader, and took the costlier way. That frees no key sooner, since the release waits in the same queues |
| An older waiter hinders a joint | The claims of the last pass stand between passes, so this needed no code. `LockManager.judge` is the one verdict for both ways |
| A joint falls back at once | Its PENDs wait until its keys are free, or it would be its own rival |
| Back off, and leave out the group that failed | One mechanism: that group rests for 1 s, and twice as long each time, up to 128 s |
| Newcomers at most every 10 s | Every 3 s, or at once if they would add a quarter |

Rule 21 is read for each group: four of its voters must keep up, and they need not be the same four in all.

### What it gains

One run for each row, with five nodes and the generator on a 32-core EPYC, fsync on, and every answer checked. The waits are the median second's p50/p99 in ms. Steal is in cores, and differs so much that only large gaps count.
Both builds were from before the credits of admission.

| Offered a second | Way | Carried | Wait | Cores of the busiest node, and of all five | Steal |
| --- | --- | --- | --- | --- | --- |
| 30,000 | Two rounds | 29,900 in one stretch, but a fifth was shed over the run | 23/33 | 2.0, 9.5 | 3.7 |
| 30,000 | Fused | 30,100 | **5.3/12.5** | 4.6, 8.7 | 1.6 |
| 60,000 | Two rounds | 50,000 | overloaded | 2.9, 13.8 | 4.5 |
| 60,000 | Fused | **40,000** | overloaded | 3.5, 7.0 | 0.4 |
| 90,000 | Two rounds | 2.91 of 2.92 million | 496 at the median | 4.1, 19.8 | 0 |
| 90,000 | Fused | 2.43 of 4.81 million | overloaded | | 0 |

At 30,000 a second 1,606,000 transactions were fused. The 300 that were not are as many as loaded its keys.

**Fusing did not reach 60,000 a second.** At its ceiling the leader's four loops were about 53% busy, no thread of a node was full, and the generator had about one core. So the likely limit is the client's one stream, which now carries every call.
The prototype ran with four. [With `--streams 4`](credits-and-convoys-timed.md) it still fell short of 60,000. The loops took 53 µs a booking, so four of them would be full at about 75,000 a second.

The fused run at 30,000 also had one stall of 7 s, in which all five nodes used little CPU. Nothing was lost, no transaction took two rounds for it, and it is unexplained. 5,000 a second was not measured.

### What failed: spacing the blocks

[The code](experiments/convoy/spaced-blocks.patch) is kept as a patch.

A share costs five members an entry however little it holds, so I expected larger blocks to relieve the leader. The least gap between blocks was changed every 7 s within the run at 30,000.

| Gap | Wait | Each loop's share of a core | The four followers, in cores |
| --- | --- | --- | --- |
| None | 5.3/12.5 | 66% | 4.1 |
| 1 ms | 6.8/15.4 | 64% | 3.2 |
| 2 ms | 8.9/17.9 | 64% | 3.4 |
| 4 ms | 12.0/24.4 | 62% | 3.0 |

The loops gain almost nothing, and the ceiling did not rise. Only the followers save, and they have room. So a block closes as soon as the last is written, and the gap was removed.

### How it is tested

`JointPartsTest` and `FusedTransactionTest` step each rule by hand, and `ConvoyTest` plays whole nodes. The planted bugs `convoy-*` follow the flags of the models of loops and cuts.
With the simulator's usual faults and clients, only 180 of 3,428 commits were fused, since its keys are contended and a convoy needs four sound nodes. So seeds with convoys have *flocks* of bookings that seldom meet, and `ConvoyAmbushes` waits for a running convoy before it strikes.
The seeds that mix everything form no convoys yet. With them, one of the first 16 failed, 950000000002 of that build: an erasure had not ended a minute after the healing, in a cluster that had grown to eleven nodes.
It was still advancing, and waited 1 to 46 s at each node for the log to be trimmed. Whether convoys slow that trimming is not known.
No seed has yet ended a convoy between a joint's listing and its row. Only `FusedTransactionTest` reaches that.

## On real processes, by a tester

A tester who had not written it read the code for races between loops, and found none. The runs were on one machine with four or five runnable threads for each core, so they say nothing of times.
There a leader's loops look full, and the planner soon spread the cell: in the first run only a tenth was fused. So the second and third used a build in which `CellShape` never spreads for load.

| Run | Fused, and not | Result |
| --- | --- | --- |
| `under-load --convoys --restore`, 6 faults | 10,727 and 100,541 | Every promise kept, and the restore equals its cut |
| The same, 10 faults: the leader killed, paused, stopped, cut off and emptied, then its successor killed, then all five, mostly beside a stalled group | 29,697 and 37,423. Living leaders discarded 150 shares, and new ones inherited held shares 332 times | The same |
| With `--tiny-log`, 5 faults: old disks in a power cut, paused followers, a hung disk, a killed leader, an erasure | 29,402 and 15,571 | Every promise kept, and no erased value in any file |
| Four power cuts that dropped unsynced writes, two beside a stalled group, and then a start without the switch | Over 400 before each | All 3,344 confirmed transactions were whole, and no record was left |
| Those folders exported, and imported from five copies and from three | | The same. `--in-doubt include` landed an unconfirmed block that lacked the stalled share, as open partials that it named |
| From 0.3.0 with the switch on, one node back and forth, finalized, and the leader killed beside a stalled group | None before finalizing | All 37,736 were whole |
| One group's rows damaged on one of three survivors, `give-up`, its members back, a drop and a drain | | All writers stopped, and went on within 4 s of the command. All 50,836 were whole |

The audit's counts are sampled, and miss what a process did just before it was killed.

**After `give-up` a backup does not finish,** and the group cannot be dropped. That is now a known issue. Snapshots and the cluster's stream go on.

Not tried: a secured cluster, a short retention, a given-up ledger shard, a stalled group beside a drain, more than three loops, and more than a few hundred transactions a second.
