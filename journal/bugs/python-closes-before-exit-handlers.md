# Python closed its client before the application's exit handlers

**Found by** a tester of the clients.

**How it showed.** A write in an `atexit` handler that was registered before the client was made ended as pending, and was never sent.

**The cause.** The finalizer that closes a dropped client also ran at exit, and later handlers run first.

**The fix.** It no longer runs at exit. The client's threads are daemons, so they hold no process up: 60 of 60 with two open clients ended cleanly.

**Test.** "A client serves an exit handler that is older than it", in `test_connections.py`, which failed before.
