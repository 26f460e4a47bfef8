# With whole-collection checks, expecting a present key to be absent ran until the deadline

**How it showed.** A tester found it by reading, and a test confirmed it. A Java function that read an existing key and also called `expect(key, 0)` was retried for its whole deadline.
With checks of keys it is declined as `EXISTS`. Nothing landed wrongly.

**The cause.** The contradiction was noticed when the read's check met the expected one. With whole-collection checks a read adds no check of its key.

**The fix.** The draft compares the two when the function has returned. The name is then declined as with checks of keys, once its reads are confirmed. Node.js has no such setting.

**Test.** `WholeCollectionChecksTest.expectingAKeyToBeAbsentThatItReadsAsPresentDeclines`, which fails without the fix. The test's scripted node now refuses a check of absence.

**Cost.** None.
