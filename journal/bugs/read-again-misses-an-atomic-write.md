# A read that started again missed an atomic write

A tester of the core suspected it from the code. `ReadAgainTest` shows it on one collection's leader. It was not shown on real nodes.

A tentative read in a turn is shown staged writes, so it waits for none. If one of its large values was overwritten while it was being fetched, `ReadHandler.readAgain` read all its keys from the rows, and answered with a real revision.
That answer lacked an atomic write which was staged before the read began, and whose caller may have been told that it had committed.

The second read now waits for the atomic writers of its keys, as a scan does. Only a read that starts again pays for that.
