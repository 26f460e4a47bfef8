# A restore reopened a partial without its context

**Found by** a tester who ran the tutorial's repair worker.

**How it showed.** A partial was repaired, and other keys of its collection were erased before the next backup. A restore to a cut at which it was open gave it an empty context, and the worker failed on it for ever. Another worker might have closed it and repaired nothing.

**Cause.** An erasure takes a closed partial's context from its copies in the feed too, since it may quote a value. The restore loaded such a copy as it was.

**Fix.** From cluster version 17 such a copy keeps a mark in place of its context, which clients never see. A restore that reopens it names it, and puts `erased:` before its label. Workers choose by label, so every client, also an old one, leaves it open for a person. In an older chain, each reopened partial without a context is treated so if one of its collections had a later erasure.

Leaving it closed would have hidden it from the alerts. A new field in the outcome would have needed all three clients, and old ones would have ignored it.

**Test.** `BetweenBackupsTest.noWorkerGetsAReopenedPartialWhoseContextWasErased`.
