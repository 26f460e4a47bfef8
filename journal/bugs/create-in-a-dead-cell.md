# One cell without a majority stopped the creation of collections

**How it showed.** With three of ten nodes down, new collections were put in their cell and could not be born. Under a new leader of the directory, all were refused.

**The cause.** `Placer` took the cell of the answering node with the fewest homes, whatever state that cell was in.

**The fix.** It avoids a cell unless three of the five that a group would get there answer, and have fetched in this term. A first fix counted all of the cell's nodes,
which is not enough when those that answer share a machine or a zone.

**Test.** `CreationTest`.

**The rest of it.** The directory notices a death only after three reports, and a collection that was created before that could still be put in the dead cell.
Now `Creations` logs a group only once three of its founders have fetched since the request arrived. `RollCall` asks them to, and a node that leaves that unanswered for half a second is passed over.
`NewCollectionsTest` failed before, in all three cases with a dead cell.

Founding the name again elsewhere was not tried: a silent majority may have been born, and a group must never be born twice. Founders that die after they have answered
died during or after the creation, and their collection waits like any other that has lost its majority.

**Cost.** With more than five nodes, a creation takes a round trip and two rounds of the directory longer, and up to a second longer for each cell that has just died. No message changed.

**Seen to fail again,** by a second reader. All three cases of `CreationTest` fail if no cell is avoided. Four of `NewCollectionsTest` fail without the roll call.

## An attempt to place an unborn name again

Safety needs the *group* to wait, but not its name. A collection serves nobody until the directory has recorded its birth, so the directory can give the name to a new group, and refuse to record the old one's birth.

[A patch](../experiments/waits/place-an-unborn-name-again.patch) does that once most founders are silent. In `NewCollectionsTest`'s expected failure, the name is then created.

**It was not kept.** No group can be deleted, so when the founders came back, the old group elected a leader, and two groups reported one name. The simulator, which knows groups by name, stopped at "two leaders in one term".
By reading, a backup would list that name twice too. And if the founders never come back, the old group has no majority for good, and cannot be moved off them.
A fix needs a new event in the catalog that ends a group, which members, `status`, backups and exports all obey. That is not built.
