# The reads for a function's next run filled the heap

**How it showed.** Two testers sent legal finishes of a few kilobytes, whose checks named 16 to 64 large values. With one of the keys locked, or in a line, a node ran out of heap: after 30 calls at 256 MiB, and after 140 at 2 GiB.

**Cause.** A call that gets its pass reads its keys for the next run, in up to 64 calls. Every answer was kept until the last had come, and nobody was charged. The limit of 1 MiB was applied only then.

**Fix.** A call that stands for several runs them through a `StepRunner`, which holds a charge until the call is answered. Steps that are open together go through `SideBySide`, which charges for them, keeps no answer, and begins none once the client has gone.
Each read is now held against the 1 MiB as it arrives, and is charged for or dropped. The next run reads what was dropped by itself, as it did before.

Asking for no more values once the limit is reached was left out. The reads also take the run's turns, so they must go side by side, and a session may send as many reads in as few bytes.

**Cost.** Three updates of the budget's counters for a run that has waited in the room. The usual finish does not come this way.

**Tests.** `SmallRequestsTest.theReadsForTheNextRunAreChargedForOrDroppedAsTheyArrive` and `SideBySideTest`.
