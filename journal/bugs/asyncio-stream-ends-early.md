# An asyncio stream ended in silence after a timeout

**Found by** a tester of the clients.

**How it showed.** After `wait_for(anext(stream))` had timed out once, a follower ended with no error. A scan would have looked complete.

**The cause.** Streams were generators, and a cancellation or an error finishes a generator.

**The fix.** A stream fetches each page in a task of its own, which a cancelled wait leaves running, so the next wait goes on. A stream that has failed repeats its error.

**Cost.** A task for each page. An abandoned stream finishes the one call that it has open, unless `aclose` ends it.

**Test.** `test_async_streams.py`. Two of its cases failed before.
