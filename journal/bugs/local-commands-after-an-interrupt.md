# After an interrupted `cluster add`, `cluster drain` retired another node

**How it showed.** A tester interrupted `cluster add` and repeated it. `cluster drain 5`, for the leftover, then retired node 6 and reported success. No data was lost.
The same tester found that an interrupted `cluster replace` could not be repeated, and that `replace` could wait eleven minutes for a kept voter without saying so.

**The cause.** `cluster.json` gives a node its index as its ID until it has joined, and the directory gave that ID to the next node. `cluster replace` marks the old node in that file before it waits, and took the mark for the end.

**The fix.** Both commands find the node in the catalog by its address, and refuse one that never joined. A repeated `cluster replace` waits again while the old node is draining. `replace` says why a voter is kept, as `drain` does.

**Tests.** `InterruptedLocalCommandsTest`, and `LeavingNodesTest.aReplaceSaysOnceThatItWaitsForAKeptVoter`.

**Cost.** None.

## A repeated `cluster replace` waited for the wrong node

**How it showed.** A review found it by reading, and a test then showed it. If a node was added between an interrupted `cluster replace` and its repetition, that took the newer node for the replacement.
It named the wrong one, or waited for ever if that one had never joined.

**The cause.** It assumed the last member in `cluster.json`.

**The fix.** That file notes each replacement, under `replacements`. Only a replacement that an earlier build began is still taken to be the last member.

**Test.** `InterruptedLocalCommandsTest`, which fails without the fix.

**Cost.** One more field in `cluster.json`, which earlier builds ignore.

**A bug in that fix.** A tester interrupted the replacement of the new node too, and then repeated the first command. It started that retired node, and waited for it for ever. It now follows the replacements
to a node that is still a member. `ClusterFileTest` fails without that.
