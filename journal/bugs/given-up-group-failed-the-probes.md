# A group that was given up failed `/healthz` and `resume`

Testers saw every node that had a member of a given-up collection fail `/healthz` until it was dropped, and `resume` wait its whole minute and exit with 1, while all other groups served.

**Cause.** Both took that group for one that might yet recover.

**Fix.** A node's state leaves such groups out, and `resume` does not wait for them. `status` still says that the group does not serve. It costs nothing.

**Tests.** `GivenUpTest.theNodesAreReadyWithoutIt` and `SickNodeStatusTest`.
