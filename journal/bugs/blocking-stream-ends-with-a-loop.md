# A blocking Python scan ended with an event loop

**Found by** a tester of the clients and connectors.

**How it showed.** A scan whose first key was taken inside `asyncio.run` gave 1,000 of 2,500 keys, and no error.

**The cause.** Both clients page with asynchronous generators. A running loop adopts one at its first step, and closes it at its own end.

**The fix.** The blocking client makes that first step with the thread's hooks taken off.

**Cost.** None.

**Test.** `test_blocking_streams.py`. It failed before.
