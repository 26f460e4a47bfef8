# Large calls that waited shut out the one whose turn it was

**How it showed.** Two testers had callers take a number from one counter, and store a document of 300 to 500 kB. Four callers committed 800 times in 10 s, and 20 callers 81 times. A large write to another collection waited for up to 4 s.

**Cause.** A large request kept its place in its tenant's window of 6 MiB until it was answered, also while it waited in the room. A few waiters filled the window. The caller with the pass queued behind them, and its pass ran out.

**Fix.** A large call has a `Holding`, and gives up its place when it enters the room, or asks for a turn at its keys. If it has submitted nothing, it does not count towards its tenant's rate of large writes either.

That alone would only have moved the line to the memory budget, which 13 such waiters fill at the smallest heap. So a finish keeps its values only until its first step. A waiter has just its keys, and is charged for those.
The exception is a run that waits to be submitted as it is. A way round the window for a finish with a pass was rejected, since the node cannot see the pass before it has decoded the finish, and any caller can claim one.

**Cost.** A finish that is not the usual one is copied once without its values. Over HTTP and unary gRPC a waiter is still charged for its encoded request, which the transport may keep.

**Tests.** `BulkHoldingTest.thoseThatWaitInTheRoomHoldNeitherTheWindowNorTheirValues`, and `SmallRequestsTest.aSubmitGivesBackItsDecodedFormOnceItIsPlannedAndAReadWithATurnItsPlace`.
