# An atomic lock spread to other keys

A tester of the core found it in the code, and showed it on ten nodes. An ordinary transaction wrote two keys, and its COMMIT came after its hold. An atomic one had taken the first key, and its shard then lost its majority.
All nine writes of the second key timed out, over 61 s.

A part that waits claims all its keys, so that younger parts cannot starve it. A claim cannot be revoked, and a revoked part has no deadline. A new part did the same until its timeout, which may be a minute.

A part now claims nothing while an atomic part that has been staged for 5 s is in its way. Dropping the claim at once was rejected, since a stream of healthy atomic adds would then starve a put.
Keeping the claim on the locked key alone was rejected too: it would stop adds that can share the key, and those would claim their own other keys.

At first that held for revoked parts too. A tester of that fix showed a late COMMIT that was overtaken meanwhile, and so ended partial, where it used to land. A partial is worse than a wait.
So only new parts give up their claims, and **the finder's own case is still open.**

The test is `AtomicTest.itsLockDoesNotSpreadToTheOtherKeysOfAPartThatWaitsForIt`.
