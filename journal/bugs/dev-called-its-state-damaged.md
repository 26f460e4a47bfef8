# `landfall dev` called its state damaged as it ended

- **Found by:** a run of CI, in which `DevTest` saw that message in place of "choose another --port". The JUnit extension had printed it once too.
- **Cause:** without `--data`, the command deletes its temporary folder while the node still runs, since a node is never closed. It silenced halts through `Halt.unless`, which hears only of those with a cause. A store's failure has none, so it was printed, and the process ended with code 70 and left the folder behind.
- **Fix:** once the command is ending, any other thread that would halt the node waits for that end.
- **Cost:** none.
- **Test:** `DevTest.itsStoreTakesTheDeletionOfItsFolderForNoDamage` holds the deletion up until the store has noticed. Twelve starts at a port that was taken had not shown it.
