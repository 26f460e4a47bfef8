# A backlog flooded nodes that had all restarted

**How it showed.** A tester killed and restarted five nodes under a tenth of their load. They then committed almost nothing for half a minute, and elected leaders hundreds of times.

**Cause.** A credit lapsed after 200 ms, on the guess that its call was parked. While nothing is answered that holds for every call, so the door let the whole backlog in. The nodes also took their first, slow calls for distance.

**Fix.** A credit lapses only once a later call has been answered promptly. A silent cell gets one pool and a few probes, and its clients are asked for only that many. A first call counts as distance only up to 400 ms.
A burst of calls to a dead collection, with no sound call beside it, is now mostly refused where it used to be parked. [The design](../credit-bound.md) has the figures, and what else was tried.

**Tests.** `OverloadSceneTest.aBacklogDoesNotFloodNodesThatHaveAllRestarted`, `DoorTest.aCellThatCommitsNothingGetsOnePoolOfCallsAndAFewProbes` and `whenItsCallsTimeOutItGetsFewerAndWhenItAnswersAgainItGetsAll`.
