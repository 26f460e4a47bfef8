# Node.js committed half of a function that did not await a read

**Found by** a tester of the clients.

**How it showed.** A booking checked its lanes, inserted its order, and took the pallets in `lanes.forEach(async ...)`. The order committed without them, where an error is promised.

**The cause.** A second read of a key needs no answer. It stopped counting as open before the function's promise had settled, and the code after it ran a few promises later, when the attempt had ended.

**The fix.** Such a read stays open until all waiting promises have run, so it is the same error as any other. An attempt also ends only after that, so what follows a read that has just been answered is part of it.

**What is left.** No client can know of work that waits for something other than its own reads.

**Test.** Two cases of `scripted.test.ts`. Both failed before.
