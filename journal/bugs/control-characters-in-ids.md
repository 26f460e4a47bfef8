# An ID with U+007F was accepted

**How it showed.** A tester's fuzzer committed an ID with U+007F, though the limits refuse control characters. No URL can carry it, so over HTTP it could not be looked up or resolved. U+0080 to U+009F were accepted too.

**The cause.** The gateway tested only for bytes below a space.

**The fix.** The ledger refuses a name with one of those characters, unless it already has an attempt of that name. In the gateway the rule would have hidden stored outcomes: a resend of a committed transaction
would have been told that nothing was stored, and a list with such a partial would have failed. Both clients keep the characters out of the ID that checks a function's reads, so an old partial can still be repaired.

**Test.** `NameFateTest.aNewNameWithAControlCharacterIsRefusedAndLeavesNothing` fails without it. `aStoredNameWithAControlCharacterStillGivesItsOutcome` guards the old names.

**Cost.** An application that made such names is now refused. The refusal needs the name's ledger shard. A stored ID with U+007F still needs gRPC, or a resend.
