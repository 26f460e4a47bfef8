# Members that have left a group

Five bugs had one kind of cause, a configuration that was no longer or not yet in force: [a returning member](bugs/returning-member.md), [a former cluster](bugs/former-cluster.md),
[false health](bugs/false-health.md), [an abandoned change](bugs/abandoned-change.md) and [a node let go too soon](bugs/let-go-too-soon.md). So we read every use of a configuration once more.

## The uses

| Where | Which configuration | Why that is right |
| --- | --- | --- |
| `RaftStorage.restore`, `LogIndex` | The committed one, and then the log's later entries | Raft's own rule. Cutting the log brings back the one before. |
| `Elections`, `Leader.beat`, `LeaderStalls`, `Feeder`, `Handover` | The log's latest, perhaps uncommitted | They only choose whom to prefer, and when to step down. Nothing is committed by them. |
| `Mover` | The latest, once it is committed and recorded | One change at a time, and no vote changes before the placement has been refreshed in this term. |
| `ProbeAnswers` | The newest committed one of any answer, and each later one that could still win | All of them are awaited, and each must have a sound majority. |
| `SuccessorSearch`, `Departures` | The latest placement, and all that it has dropped since the group settled | A lost disk may have held the only record of a change. |
| `MemberRecovery.onAnswer` | A committed one without this member | It retires only on the word of a present member that has lost nothing. |
| `MemberLog.committedMembers` | The later of the log's and the removal's | An emptied log names the founders. |
| `Host.place`, `Ties` | Every placement that has named this node | An empty member may still have a vote, so it starts, and answers as lost. |
| `MemberLog.awaitedVoters`, `Sightings`, `Steward.drained` and `settled` | The latest voters, and those that a cold start would still wait for | A report counts only from a leader that has committed in its term, and whose catalog has the group's last placement. |
| `Witnesses` | A leader's voters, as reported | A late report keeps more voters, and for longer. A new placement needs a new record. |
| `Health`, `DrainWatch`, `Replacement` | That of the answer with the highest term | For display. A node may be switched off only once the directory has retired it. |
| `Handshakes`, `CatalogCache.mayInvite` | The addresses in this node's catalog | It was wrong: [a stale catalog named an empty node](bugs/wrong-identity.md). |

Nothing else was found. What is left is in [the limits](former-cluster-limits.md).

## The check

The simulator's usual seeds could not reach these bugs. They lose one node at a time, count every bad disk against the limit of two, and start only retired nodes with spoiled disks.

The seeds from 1,000,000,000,000 play `FormerMembers` instead, with clients running:

1. Two or three times, one or two nodes go off and new ones join. The dead are given up or drained. Some drains are cancelled, and some nodes return and get groups again.
2. The power fails, at times in the middle of a move.
3. Any nodes that have left are emptied or restored, and so are up to two members. At most two disks are restored, which keeps the known issue out.
4. The nodes start in two lots, the oldest first or in any order. The operator gives `proceed-without --unlisted` only once all have started.

The usual invariants and the checker judge them, and the cluster must become whole. `SimulationTest` runs the first 40, and `./landfall simulate --from 1000000000000` runs more.

| Build | Seeds | Failed |
| --- | --- | --- |
| As it is | 1,900 | 0, after [a change to the judge](test-changes.md#former-members) |
| With no search for a later configuration (`RecoveryProbe.rulesOutASuccessor`) | 60 | 8, of which 7 are among the first 40 |
| With no witnesses (`Mover.mayLeave`) | 60 | 0. Six scripted scenes of `FormerClusterTest` fail |

Where nodes are not replaced by themselves, six seeds in ten play [the retired node's scene](bugs/retired-node-starts-a-former-cluster.md) instead of steps 1 to 3. The table is from before that.

The witnesses matter only if the right five disks are spoiled within one lease, which few seeds draw. These seeds have no other faults, and no wrong clocks.
