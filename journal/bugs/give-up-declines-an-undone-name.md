# A second delivery declined a name that a restore had undone

**Found by** a tester of the clients and connectors.

**How it showed.** After a restore, a payment's reservation was gone, so its second delivery gave up. The caller was told `DECLINED` and not `UNDONE`, and the operator's `nextId` could never land.
A sold-out name was declined in the same way, and a function that threw hid both losses.

**The cause.** The ledger did not know that a loss can end a name. The gateway worked that out for each loss, and each client worked it out again, on some of its paths.

**The fix.** One rule, `LostAttempts.finalLoss`, names the loss that speaks for a name, and the fate carries it. A loss is retryable exactly while there is none. `transact` declines with `unless_final`, which the
ledger checks as it decides. After that refusal, a throw or a timeout, the clients report the final loss. Their own copies of the rule are gone.
So a loss for `OTHER_ATTEMPT` is now retryable once its rival is lost too, and a token that may not read a sold-out attempt gets `WITHHELD`, where it was told to retry.

**What was tried or rejected.** Refusing every decline of such a name would cover older clients, but an operator could then not shut an undone name for good. A lookup before each decline costs every sold-out booking a call, and races.

**Cost.** Such a delivery takes one or two more calls. Older clients do not send `unless_final`, so they still decline such a name.

**Test.** `FinalLossTest` loses attempts in a seeded order, and compares every answer with a model that forgets none. It needs the new fields, so it was not run before the fix. Two cases of `retry-cases.json` cover the clients.
