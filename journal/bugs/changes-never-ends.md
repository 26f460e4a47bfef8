# `changes` of an empty collection never ended

**Found by** a tester of the clients and connectors.

**How it showed.** On a restored cluster, Python's and Node's `changes` of a new, empty collection asked for page after page, past any deadline.

**The cause.** Such a collection begins at a high revision. They stopped only once a change had reached it.

**The fix.** They also stop at an empty page, as Java does.

**What was tried or rejected.** The node could answer with revision 0, but that is not the collection's revision, and a check of it would fail.

**Cost.** None. Older Python and Node.js clients keep the mistake.

**Test.** `test_blocking_streams.py` and `scripted.test.ts`. Both failed before.
