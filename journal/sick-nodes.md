# Nodes that answer and make no progress

Five bugs had one cause: a node was heard from, and so was taken to be of use. This is one pass through every place that judges a node, and the checks that stay.

## Where a node is judged

| Place | What it goes by | Finding |
| --- | --- | --- |
| A leader's quorum (`Followers`, `LeaderStalls`) | answers, which wait for the log | Mended earlier, for [a hung log](bugs/hung-leader.md) and [a stalled store](bugs/stalled-store.md) |
| A follower's loyalty (`Elections`) | heartbeats, which need no disk | Sound, because a stalled leader hands over or steps down |
| A successor, and going home (`Mover`) | keeping up, and not having stalled | A [slow store](bugs/slow-store.md) kept its groups and got them back. Mended |
| A change of members (`Mover`) | a majority of the next voters answers | A stalled newcomer could get a vote that the group then needed. It no longer counts towards that majority |
| Feeds (`Feeder`) | answers | Sound: each follower has its own slots |
| A cold start (`RecoveryProbe`) | the content of each answer | Sound, by reading. It waits on purpose |
| Porters (`Relay`) | a ping | [One that reached no later stop](bugs/mute-porter.md) was used. Mended |
| A coordinator's `Contacts` | answers from a collection | Sound, by reading: only a leader answers |
| The directory (`Presence`) | reports, which need no disk | [A hung node got groups, and was never replaced](bugs/stalled-node-gets-groups.md). Nor was one that nobody could call. Mended |
| `status` and the console | each member's word, and its leader's | [An idle hung disk](bugs/idle-hung-disk.md) and a backlogged node were counted, and [a handover](bugs/handover-counted-as-failure.md) was not. Mended |
| A node's state, and `/healthz` | whether its groups have leaders | A stalled node stays `SERVING`, because it still passes calls on. `status` names it |

## The checks

- `SickNodesTest` strikes two of five simulated nodes with each pair of ailments: dead, mute, deaf, a hung log, a hung store. Every sound node must commit in every collection within a second.
  Each node's state and the count of failures tolerated must be exactly true.
- `SickNodePlacementTest` drains and replaces beside each ailment, with seven nodes.
- The seeds have the faults `HUNG_DISK` and `FIREWALL`. They judge answers, and recovery after the healing.
- `torture --scenario sick-nodes` plays pairs of ailments on real processes under load.

The first version made a node mute by cutting its links one way. But a simulated cut stops connections in both directions, as TCP would, so the node was only isolated, and the test passed
with the fix for mute nodes taken out. `Wires.barConnections` stops only the connections that one side opens.

## With a fix taken out

| Taken out | What failed |
| --- | --- |
| A leader names its silent voters, and a member that cannot reach its leader names none | `SickNodesTest`, in every scene with a mute node |
| A stalled node names itself | `SickNodesTest`, in every pair with a hung disk, and the torture's `honest-status` |
| A stalled or slow leader hands over or steps down | `SickNodesTest`, in every pair with a hung store, because writes did not commit. And the torture's `goes-on` |
| Only the handover of a stalled leader | `StalledNodeTest` alone. Within the 20 s that `SickNodesTest` allows, the rule for a slow store does the same |
| The comparison with a voter's disk | `leadersStayIfEveryStoreIsAsSlow` |
| The probe of an idle log, the handover of a slow leader, `handing_over`, and the sound majority for a change, all at once | Each one's own tests |
| A porter returns what it cannot pass on | `RelayTest` |
| A stalled or deaf node does not report | `SickNodePlacementTest` |

With all of them in, 75 simulated pairs and 400 seeds from 46,000,000 passed. On seven real processes, a drain beside a hung log ended in 40 s, and one beside a node that nobody could call in 38 s.

## A busy machine

Five nodes with 384 MiB each shared four cores with their load, on a machine with five times as many runnable threads as cores. They were offered 8,000 bookings a second, of which they served about 900,
and then values of 200 KB from 40 writers. No node was found stalled, backlogged or slow, and `status` said at each of 11 asks that two may fail. That was one run.
