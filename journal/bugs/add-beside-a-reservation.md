# An add before `reserve` or `release` was judged by the wrong bounds

**Found by** a tester, with random programs against a model, in all three clients.

**How it showed.** Of 8, `add(-2, min 5)` and `reserve(3)` was called sold out. To 8, `add(5, max 10)` and `reserve(3)` committed.

**Cause.** Each client had two merges of adds. The one for reservations kept the earlier bounds without moving them by the later delta. The one for `add` had been [mended of that](../transact-on-the-gateway.md) before.

**Fix.** All six are deleted. A client only sums the deltas, and [the node folds the bounds](own-write-cancels-a-reservation.md).
Adds whose bounds exclude each other used to throw. With `reserve` among them that is an ordinary "sold out", so the node now sends a min above the max, and the collection gives `OUT_OF_BOUNDS`.

**Test.** `ReplacedActionsTest`, and `ConformanceTest.aFunctionsWritesAreJudgedAsIfEachCameInItsTurn`.
