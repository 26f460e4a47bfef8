# Long names of runs filled the heap of a traced node

**How it showed.** A tester with a token that could only read sent traced reads whose runs had names of 1 MB, while the collector was down. The node ran out of heap after a few hundred, or logged lines of 1 MB.

**Cause.** A run's name was checked only where it took a turn. It went into the read's span, and that queue is bounded by its number of spans.

**Fix.** A run's name is checked as any ID is, where its read or its finish is decoded. A limit on the length of a span's attributes would have left the log open, and is not needed once nothing long gets in.

**Cost.** One more pass over the name of a function's read.

**Test.** `SmallRequestsTest.aRunsNameAndTheKeysThatItHasReadAreCheckedWhereTheyEnter`.
