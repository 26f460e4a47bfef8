# `transact` declined a name for a key that had been deleted

**Found by** a tester of the clients.

**How it showed.** An attempt that only inserted was lost with `EXISTS`, and its call ended there. The key was deleted. The next `transact` of the name declined it for good, saying that the key exists, in all three clients.

**The cause.** It sent the same content under the same ID, and took the replayed loss for news.

**The fix.** A replayed loss only moves the call to the next attempt, unless the name is already declined. The first version lacked that exception, so a repeat no longer named the key, as `NamesTest` showed. Java's rule for checks by hand was read too: it needs a second loss, and declines nothing.

**Cost.** One more attempt, if the key does still exist.

**Test.** A case of `retry-cases.json`, which failed before in Python.
