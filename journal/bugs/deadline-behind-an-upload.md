# A Java call outlasted its deadline behind an upload

**How it showed.** A tester's client imported 16 MB over a link of 8 Mbit/s. Its other calls, with a deadline of 1 s, ended after 12 s. At 2 Mbit/s they took 29.5 s,
and 10 of the 18 large calls timed out while those ahead of them were being answered.

**Cause.** Calls wait in a link's queue while the connection is full, and only the head of that queue was checked for its deadline. [Progress](large-messages.md) now keeps such a
link up, so nothing else freed them. And a large call's deadline was put off only until it entered that queue.

**Fix.** Every waiting call is checked at each tick, and a small one tries another link once. A large call's deadline is put off until it is first sent.

**Tests.** `SlowLinkTest.aCallThatWaitsBehindAnUploadEndsAtItsDeadline` and `anUploadUsesUpNoDeadlineWhileItWaitsAtItsLink`. Both failed before.

**A second tester** imported 27 MB at 2 Mbit/s. Up to 9 of 30 uploads timed out in their connections' buffers, and a stream ended behind them. Small calls now go ahead of the uploads that wait
(`aSmallCallGoesAheadOfTheUploadsThatWait`). An upload's deadline is also put off while its link makes progress and other uploads are answered, which `UploadDeadlineTest` shows for one call, with set times. Its first case fails without that.

**That was not enough.** `anUploadUsesUpNoDeadlineWhileItWaitsAtItsLink` then failed twice on a busy machine: the last upload was pending after 18 s. Once the operating system has taken all the bytes, a link shows no progress,
so the deadline stood still although the uploads ahead were being answered. Each such answer now puts it off too. Answers to later uploads do not, so one that is stuck still ends. `ImportDeadlineTest` has both cases, and the first fails without that.
