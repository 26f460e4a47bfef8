# A full backup dropped the points since the last run

**Found by** a tester who ran `backup --full-every` from a timer.

**How it showed.** Each run that found a full backup due left no cut since the run before, though the feed had them all.

**Cause.** The new chain began at once, and the old one was given only outcomes.

**Fix.** The old chain is first brought up to a new cut. If it cannot be, the command says so and goes on.

**Cost.** A full backup first copies the changes since the last run.

**Test.** `BetweenBackupsTest.noPointIsLostTo`.
