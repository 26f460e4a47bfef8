# Java's `AsyncTx` committed half of a function

**Found by** a developer, who read it for [the mistake that Node.js had made](unawaited-read-commits-half.md).

**How it showed.** In a test, the code after a read put an order and then a lane. The function's stage completed on another thread in between. The order committed alone, and the second put threw into a future that nobody watched.

**The cause.** A read stopped counting as open before the code that follows it had run. And open reads were counted a moment after the attempt had ended, so one that was answered in between was missed.

**The fix.** An attempt ends only while no answer is being delivered, and open reads are counted at that same moment. So the code after a read is either part of the attempt, or the call fails as before.

**Cost.** Two futures and two short locks for each read of an `AsyncTx`.

**What is left.** No client can know of work that waits for something other than its reads, such as an executor.

**Test.** `UnawaitedReadTest`. Its case of two threads failed before.
