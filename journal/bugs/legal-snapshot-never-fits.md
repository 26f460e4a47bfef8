# A snapshot of many short keys never fitted

**Found by** a tester of the clients and connectors.

**How it showed.** An idle node with a heap of 256 MiB answered a snapshot of 80,000 short keys with 429 every time, though it was under the limit of 3 MiB.

**The cause.** The call kept each key as objects, charged at 400 bytes, which left no room for its own next page.

**The fix.** It keeps its pages encoded, and only the later writes as objects. They are merged once, when it answers.

**What was tried or rejected.** A first test asked one node, and passed without the fix: only the collection's leader ran out of room.

**Cost.** Each entry is encoded and decoded once more. The objects exist uncharged while one answer is built.

**Test.** `LargeSnapshotTest`. It failed before.
