# `replace` named a replacement that never happened

**How it showed.** A tester of the operator's tools replaced node 3 with node 5, and repeated the command with node 1's address. It printed "Node 1 has replaced node 3", and exited with 0.

**Cause.** Nothing recorded who had replaced whom. To be safe to repeat, the command took any member for the replacement, and the directory any with a higher ID.

**Fix.** The catalog has a `Replaced` event, and the command always asks the directory. The older events cannot stand in for it: a drain that is followed by a join looks the same.

**Cost.** A repeat needs the directory's majority. Repeating a replacement that an earlier format began is refused, though that replacement goes on by itself.

**Test.** `DrainTest.onlyTheNodeThatTookItsPlaceIsADeadNodesReplacement`, and `LeavingNodesTest.theDirectoryJudgesWhetherAReplaceIsARepeat`.
