# Which cold starts need an order

**The problem.** Members that a group has left can start it again as it once was, and deny confirmed writes. [Leases and witnesses](bugs/former-cluster.md) narrowed that through fourteen fixes, and in eight of those a former cluster could still start.
We had written that [no fix exists](former-cluster-limits.md) for what was left. That proof takes for granted that a power cut must end with no command. The job asks only that a commit survives the loss of a minority, so we had kept the wrong promise.

It is also wider than we had said. A reviewer showed it on nine real nodes with no power cut, 2 of 2: two former members were only killed, the four newer nodes only paused, and three nodes rebooted from copies, one of them a present member.
`status` said "It can take 2 more failures". So an order whenever no node has its note would not close it. The rule must count the members that have forgotten nothing.

## Two designs

Call a voter *intact* if it was confirmed in its node's present run, and its log has reached its floor. A change of members is committed on a majority, so one of any intact majority knows of it.
Without one, only memory outside the group can tell: the directory for a collection, and the operator for the directory. No clock is involved.

**A gate** ([cold-start-gate.patch](experiments/former-cluster/cold-start-gate.patch)). With no intact majority, the directory waits for all its members and then for an order, and every other group waits for the directory.
The order carries the operator's list of nodes, and is refused unless that equals the cluster's own. A timer can repeat it with a list from the name server or the orchestrator, so an ordinary power cut still needs nobody.
The list must not be on a node's disk, which is restored with the rest. A bare confirmation would end up in a start script, and protect nothing. The patch has neither the list nor the floor.

**Kept witnesses** ([kept-witnesses.patch](experiments/former-cluster/kept-witnesses.patch)). Only a cold start with a lost disk asks. The witnesses of a move stay until every node that missed it has caught up or is retired, with no lease.
The hope was that a former cluster would then take three bad disks of present members.

Both patches apply to `25a6fc9a`.

| | Before | The gate | Kept witnesses |
| --- | --- | --- | --- |
| Forks in 120 former-member seeds, with any number of restored disks and at most two of present members | 7 | 0, with the witnesses switched off | 4, all with retired machines' data |
| Three restored disks on real nodes | write lost, 2 of 2 | not run; waits in the simulator | write lost, 2 of 2; and 3 of 4 once the dead were retired |
| Usual seeds, of 120, that asked for an order | 13 | 52 | 20, and 3 hung until a dead node was retired |
| Five deaths, 20 minutes apart, each with a spare | serves | serves | the fifth stops every group, 3 of 3 |
| A full power cut with sound disks | by itself | an order | by itself |
| Three of the directory's containers lose `/dev/shm` together | by itself | an order | by itself |
| Code that could go, by estimate | | 700 lines and two models | half of that |

The hope was false. Witnesses keep a disk from being emptied, which asking already catches. They cannot keep it from being restored, so they only move the loss outside the promise.

## What we chose

The gate, since it saves writes that kept witnesses lose. It comes in three steps, because without the list its order is blind.

1. **Built.** A cold start that knows of a lost disk or a named node always asks, unless a majority is intact or the directory answers. That closed [an order that came back](bugs/order-comes-back-with-a-disk.md) and [two ways round the leases](bugs/leases-let-empty-disks-through.md).
   [Both sides of a fork stop](bugs/fork-stops-the-wrong-side.md), and [a warning of lost writes stays](bugs/warning-of-loss-is-missing.md).
2. **Built.** The same with no lost disk, and the order carries the list: `landfall resume`. That closed [the former cluster](bugs/three-restored-disks.md), and [the empty one](bugs/copies-from-before-init.md).
3. **Built.** [The leases and witnesses are gone](bugs/witnesses-hold-up-drains.md), now that the rule has a model.

## The order

| Question | Chosen | Why not the other way |
| --- | --- | --- |
| Is an equal list enough? | No. Each node must answer, and the probe hears each that holds a member of the directory | The directory can move with no node joining or leaving. And copies of the catalog are saved up to 5 s late, so they may not show it. The model catches both |
| May one or two nodes be silent? | Only if they are named | With a single move, the one silent node can be the only sound holder of a write |
| Who checks? | Each waiting member. The command only gathers the answers | In the command, the API would be a bare confirmation, and the simulator would not run the check |
| Addresses or IDs? | Addresses, of which none is ever used again | Inventories hold no IDs. Knowing a node by the ID that it answers with [let old disks stand in for their successors](bugs/list-of-reused-addresses.md) |
| Does `status` fill in the list? | No | It would be pasted, and a former cluster prints its own |
| Does `proceed-without` need a list? | It uses `--cluster` and the nodes that `status` lists, under the same check | Runbooks that only name a node must keep working. With one address it cannot see newer nodes that are silent, so it is for people and not for timers |
| Five empty logs? | Only `init` gives that order, and gives no other | The timer's list is true of five early copies. And an `init` in a start script lists the founders for ever |

## The cost

These starts used to end by themselves.

- **Half of the directory's voters are rebooted or bad at once,** as in any full power cut, or when three containers lose `/dev/shm` together. That needs `resume`. The directory asks after a search of 2 s, and the manual's timer adds up to 15 s.
- **The same while any node that is not retired is dead,** even one that holds nothing, or was named before. That needs a person, and `proceed-without`.
- **The same while the list is out of step,** in the middle of a join or at the end of a drain. That needs a person too.
- **Half of another group's voters are rebooted while the directory has no leader.** It waits for the directory, and no order replaces that. It also waits for a node that it was still leaving.
- **Three founders are rebooted before the first election.** That needs a second `init`.

P37, P81 and P82 say so. Nothing on the path of a booking changed.

**What no design closes:** an order with a false list, a write whose three holders were all rolled back, a disk that lies about fsync, and a machine whose memory is restored with its disk.
