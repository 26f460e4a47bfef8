# Two tests that failed now and then

Each failed once, on a busy machine.

## `StoppedNodeTest.damageToOneCollection…`

**How it showed.** `export` of the undamaged collection said "this folder holds no readable copy of orders".

**The cause** was a race in the test. It damaged every copy of a marker in `state/`, and assumed that none shares a block with
another group. If the large part is flushed while it is still staged, its body lies in the `state` family, beside the rows of the
other collection. Damage to that block costs both groups, as the manual allows.

**The fix.** The test damages only the tables of keys. It also waits for a *later* write to leave the log: the staged body satisfied
the old wait, although the commit could still be in the log.

**The evidence.** With the COMMIT stalled until the staged part had been flushed, the old test failed with the same message, and the new one passed.

## `CommandsTest.nodesRunInTheForegroundAndWaitForInit`

**How it showed.** The fifth node refused a connection after `init`. Its output was deleted with the test's other files.

**The cause was not found.** Other clusters were running on fixed ports inside the range of `FreePorts`, which can keep out only
processes that use it too. That is likely, and not proved. Every test of this suite takes its ports from `FreePorts`.

**What changed.** When a test of that class fails, it now prints each of its nodes' output and whether the node had exited, and keeps
that in `target/node-logs`.

**A second reading.** By reading, [the founder that was still starting](init-meets-a-starting-node.md) does not explain it: that needs a secured cluster, and is a refusal on an open connection. A node that had lost only its
own port would have failed `init`, which waits until all five serve. What fits is another cluster on the same five ports, whose last node was then stopped, or a signal from outside. Neither is proved, and no fault was found in the test or in `FreePorts`.
