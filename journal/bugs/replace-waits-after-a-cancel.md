# `replace` waited for ever after `drain --cancel`

**How it showed.** A tester of the operator's tools cancelled the drain while `replace` waited. A minute later it still counted groups.

**Cause.** `Replacement.await` waited only for the old node to be retired.

**Fix.** It fails once the newest catalog has the new node, and the old one is not leaving. It costs one more status call for each poll.

**Test.** `LeavingNodesTest.aReplaceEndsOnceItsDrainIsCancelled`.
