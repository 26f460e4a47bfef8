# Forming a secured cluster failed now and then

**How it showed.** On a busy machine, `cluster up --secure` once exited with "this node is starting", and failed `NodeClientTest`.

**Cause,** by reading. The first founder invites the others as soon as it has accepted. One that takes the invitation before the command's own call arrives is starting, cannot yet tell whether a token is revoked, and refuses.

**Fix.** `Formation` asks such a node again, for up to a minute. The call was already safe to repeat.

**Test.** `FormationTest`.

**Cost.** None.
