# `repairs` retried a partial for ever after it was acknowledged

**Found by** a tester, in all three clients.

**How it showed.** A repair function kept throwing, and a person acknowledged its partial. Each worker went on running it.

**Cause.** A repair's first step looked up only the repair's ID. Only a submit learned of the closure, and a function that throws makes none.

**Fix.** If that ID is unknown, the node looks the partial up too. It costs a repair one more lookup.

**Test.** "nor does the first repair of it, whichever attempt was the partial", in `retry-cases.json`.
