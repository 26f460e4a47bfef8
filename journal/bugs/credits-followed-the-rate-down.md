# The credits followed the rate down

**How it showed.** A tester saw three nodes commit less after two others had returned than without them. Twenty-five small machines sank to a fifth of their rate, with idle cores, and cold starts on heavier traffic did not recover.

**Cause.** A pool's floor was 120 ms of its own answers, so wherever calls took longer it shrank to its least size. The Java client also spent idle nodes' shares at the fullest node's door, where turns and passes ran out.

**Fix.** A pool shrinks only for a delay that costs turns, and once for each round of calls. A node asks for fewer calls while some wait, and the Java client goes by the fullest nodes.
An overload's queue is about twice as long for it. [The design](../credit-bound.md) has the figures, and what else was tried.

**Tests.** `NodeShareTest`, and in `DoorTest`: `callsThatTakeLongHoweverFewTheyAreDoNotShrinkThePool`, `oneStallDoesNotTakeThePoolToItsLeastSize`, `theQueueIsKeptShortWhileManySubmitsMeetARival`, `manyPromptReadsDoNotHideAQueueOfCommits` and `whileCallsWaitClientsAreAskedForFewerButAModestOneIsNot`.
