# Blind writers starved a `transact` that read two keys

**How it showed.** Thirty callers put one key in each of two collections. A `transact` that read both and wrote them lost about 60 attempts as `STALE`, and timed out after 30 s.

**The cause.** It took its turn on the first key, and was then shown a younger writer's staged value of the second. That writer was about to give way to this very reader on the first key,
so the value never committed. The client went on reading tentatively, and there was always another such writer.

**The fix.** Both clients use confirmed reads once a call that has already lost loses again after a provisional read. A caller over HTTP is told to do the same.
In a collection, a younger writer in a late attempt never stays ahead of a reader that is next for the key.

**The tests.** The row "a call that loses twice on staged values goes on with confirmed reads" of `clients/retry-cases.json`, and
`HotKeyOverloadTest.aReaderOfTwoKeysGetsThroughBesideBlindWritersOfBoth`. Without the rule for late attempts, that test's readers took 11 s or more, and half never committed. They now take about 3 s at 10 ms a hop, and the slowest of 30 took 7 s.

**What it cost.** Such a call's later attempts wait a round for each read.

**What failed.** Showing a reader no write of a younger transaction also cured it, but broke tentative reads that other tests rely on.

**What remained.** A turn lasted 200 ms at most. A function that needed longer between its first read and its submit could still be made stale each time by blind writers that never pause.

**A second reading.** A function of 500 ms beside five blind writers never committed in 30 s. That [has since been mended](slow-function-starves.md).
