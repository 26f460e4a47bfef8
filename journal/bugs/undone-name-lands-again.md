# `transact` landed an undone name again by itself

**Found by** a reviewer, and by a tester who used only the manual.

**How it showed.** `N` and `N~2` raced, and the cluster was restored to before them. No loss was called retryable, yet a second delivery committed 7 of 10 such names as `N~3`.

**The cause.** All three clients had rules of their own beside the ledger's advice. They went on past a loss that was not the name's last, and past one for `OTHER_ATTEMPT`.
They also found the last loss by submitting the ID that the count of attempts gave. After `N` and a sold-out `N~5` that is `N~2`, which nobody had used.

**The fix.** A client submits another ID only on a loss that is `retryable`. Otherwise it asks for the outcome of the attempt that speaks for the name, which lands nothing and does not run the function.
Nor does an old loss for `EXISTS` make it decline such a name, which would have shut out the operator's `nextId`. A repair still begins past all earlier losses.

**Test.** Seven cases of `retry-cases.json`, from "an undone name is not sent again". Each failed before in each client.
