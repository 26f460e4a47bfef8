# A true list started a former cluster at reused addresses

**Who found it.** A tester of `resume`, on real nodes.

**How it showed.** Three nodes were drained, and three joined at their addresses. After a power cut the retired machines came up from old copies in their place, beside two empty disks. `resume` passed, and a confirmed write was lost.

**Cause.** The list holds addresses, and the argument for it is about nodes. So is the model.

**Fix.** Each run of `resume` notes on its own machine which IDs the cluster has given out, and gives no order to nodes that know of fewer. IDs in the list would burden every inventory, and forbidding reuse would break the manual's way to replace a machine.

**Cost.** `resume` needs a folder that it can write to.

**Still open.** With no earlier run there is no note, and local clusters keep none. Forbidding the reuse of API addresses would close that.

**Test.** `SeenNodesTest`.
