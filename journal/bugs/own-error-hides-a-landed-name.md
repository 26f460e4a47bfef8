# A function's own error hid that its name had landed

**Found by** a tester of the clients.

**How it showed.** A function ran a `transact` of its own with a fingerprint. On a second delivery that threw `ALREADY_EXISTS`, and the outer call threw it too, though its name had committed.

**The cause.** All three clients passed an error about another request on without asking the ledger, wherever it came from.

**The fix.** They do so only for the ledger's answer to their own submit or decline.

**Test.** The "own error about another request" cases of `LandfallTest`, `scripted.test.ts` and `test_transact.py`. All failed before.
