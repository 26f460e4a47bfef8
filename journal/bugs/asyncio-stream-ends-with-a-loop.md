# An asyncio stream ended in silence with its first event loop

**Found by** a tester of the clients, as a lead: a stream that was resumed in a second `asyncio.run` raised "Event loop is closed".

**How it showed.** A test of that lead found worse. If no page was on its way when the first loop ended, the stream then looked complete, after one of its three changes.

**The cause.** The loop closed the stream's generator, as it once did [for the blocking client](blocking-stream-ends-with-a-loop.md).

**The fix.** Both clients share the step that keeps a loop from adopting it, so the stream goes on. If the loop cancelled a page on its way, the stream says that it must be opened again.

**Cost.** None.

**Test.** Two cases of `test_async_streams.py`. Both failed before.
