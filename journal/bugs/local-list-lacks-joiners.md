# `cluster up` does not list nodes that joined by hand

**This is open.**

**Who found it.** The fixer of [reused addresses](list-of-reused-addresses.md), by reading.

**How it shows.** Three nodes join a local cluster with `node --join`, three founders are drained, and a write is confirmed. The founders' folders are restored to before the joins. `cluster up` passes, and the write is denied.

**Cause.** `cluster up` offers the members in `cluster.json` as the operator's list. A node that is started by hand does not know of that file, so the list is false, and just what the old disks expect.

**No fix was built.** These were weighed:

| Way | Why not |
| --- | --- |
| Each `cluster` command notes the nodes that it sees | There is no note unless one ran since the join. `resume` had such notes, and a tester broke them |
| `cluster up` gives no order | Every local cluster would need a typed list after a reboot |
| A local cluster refuses joins that its file does not list, or its nodes write each join to that file first | Either would be sound. The first ends `node --join` and `landfall replace` on local clusters, and both make the server know of the file |

**Test.** `JoinedByHandTest`, which is expected to fail.
