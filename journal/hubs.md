# Relays only when needed, through idle hubs

## The problem

Above 128 nodes every message was [relayed](scale.md), however light the load. It passed the machine in its sender's row and its destination's column, which might lead a hot collection.
The answer passed another, so the two could not [share a connection](shared-connection.md).

## Options

**These are a model's figures; no large cluster has run any of this.** It follows each message of some thousands of bookings, and was fitted to runs on 5 and 30 machines and to an older build on 1,000. It was 20 to 50% low on full one-core machines.
Each cell is p50/p99 in ms, with shared connections, leaders on some of the nodes only, and no gaps. With hubs, the model's clients call through them too, which ours do not.

| Machines x cores | Bookings/s | Direct | The old grid | Idle hubs |
| --- | --- | --- | --- | --- |
| 100 x 2 | 30,000 | **54/97** | 103/168 | 84/140 |
| 300 x 2 | 100,000 | 226/298 | 155/234 | **77/128** |
| 1,000 x 1 | 30,000 | 155/1,002 | 149/394 | **71/115** |
| 1,000 x 1 | 100,000 | 705/1,085 | 369/885 | **147/204** |
| 1,000 x 2 | 100,000 | 61/421 | 103/164 | **65/110** |

So up to 128 nodes nothing is relayed. Above that, `RelayDemand` counts the writes that a node's messages would take with the longest gaps, and it relays once those pass a quarter of its [budget](packet-budget.md). The quarter is an estimate.
Direct sending's tail probably comes from hot leaders, whom every coordinator writes to. Those coordinators may each be light, so a relayed message says whether its sender needs relays, and is then answered the same way.

A hub has no timer of its own: it takes [no beat](beat-when-busy.md) while it has cores to spare, and no gaps while it is under its budget.

## What failed

- **Hubs on machines with several nodes.** Their porters got more peers than `RelayTest` allows, and half the machines would have done all the relaying. Those rows keep the old, even way, as do rows with no idle machine.
- **Rows in the order of the nodes' IDs.** A new cluster's leaders have the lowest IDs, so the first rows had no idle machine. Dealing them out in turn could fall in step with the cells of five. They are now scattered by a multiplicative hash.

## Open

A hub that is slow but answers within a second is not passed over, since only its own cell judges its health.

Two thirds of the simulator's relayed seeds have limits so low that nodes begin and cease to relay during the run. 150 relayed seeds kept every promise.
