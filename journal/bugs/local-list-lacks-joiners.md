# `cluster up` does not list nodes that joined by hand

**Who found it.** The fixer of [reused addresses](list-of-reused-addresses.md), by reading.

**How it shows.** Three nodes join a local cluster with `node --join`, three founders are drained, and a write is confirmed. The founders' folders are restored to before the joins. `cluster up` passes, and the write is denied.

**Cause.** `cluster up` offers the members in `cluster.json` as the operator's list. A node that is started by hand does not know of that file, so the list is false, and just what the old disks expect.

**Fix.** Before a node that `cluster` started acts on a join, it leaves an empty file for that ID beside `cluster.json`. The `cluster` commands give no order while a waiting node lacks a noted ID.

**Cost.** One sync of the folder for each join, on each local node and at each start. Joins under an earlier build are noted only once a node starts with a disk that knows them. Restoring the whole folder restores the notes too, as it does the list.
A power cut just after a join, before any node has saved its catalog, needs a typed `resume`. So does each one after an operator has gone back to the former cluster on purpose.

These were weighed:

| Way | Why not |
| --- | --- |
| Each `cluster` command notes the nodes that it sees | There is no note unless one ran since the join. `resume` had such notes, and a tester broke them |
| `cluster up` gives no order | Every local cluster would need a typed list after a reboot |
| A local cluster refuses joins that its file does not list | It ends `node --join` and `landfall replace` on local clusters |

**Test.** `JoinedByHandTest`.
