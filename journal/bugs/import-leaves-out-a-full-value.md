# `import` could not load a value that had filled its transaction

**How it showed.** A review of the journal listed it. `import` loaded the other keys, named this one and exited with 1.

**Cause.** The limit of 1 MiB counted a transaction's ID and checks. An import's name is longer than the application's may have been, and it checks that the key is absent.

**Fix.** A transaction of one put, with at most one check, is measured as the shortest that has its key and value. So whatever was stored fits again, and `import` has no special case left.

| Option | Why not |
| --- | --- |
| Raise the limit | An application fills the new one |
| Send it under a short ID, with no check | Only an ID of one byte is sure to fit, and those are the application's. It could also overwrite a key |

**Cost.** Such a transaction may pass 1 MiB by its names, check, fingerprint and expiry, which is under 16 KiB. The new rule runs only for one that used to be refused.

**Tests.** `RequestLimitsTest.theLargestValueCanBePutAgain…`, and `NewClusterTest.aValueThatFillsAWholeTransactionIsLoaded`, which replaces the test that expected the refusal.
