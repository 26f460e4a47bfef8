# Python sent an enum's label in place of its value

**Found by** a tester of the clients.

**How it showed.** With Python 3.11 and `class Job(str, Enum)`, a name's second attempt was `Job.BONUS~2`. It committed, the name's fate stayed `LOST`, and a later call with the plain string paid again.
A reservation of such a counter stored `reserved 2 of Lane.LISBON`, so its release credited a new key of that name. One with an `(int, Enum)` amount could not be released.

**The cause.** `require_text` and `require_integer` passed subclasses on. Protobuf reads their value, but an f-string asks the subclass.

**The fix.** Both return a plain `str` or `int`, and every caller keeps what they return. That also covers a subclass with its own hash, under which a draft kept two actions for one key.
`str(text)` and `int(number)` would not do, since they ask the subclass too. Node.js already refuses boxed strings, and Java's types are final.

**Upgrading.** An attempt that has landed under a label is still a name of its own.

**Test.** `test_plain_values.py` gives every argument as an enum, and as a subclass that formats and hashes as something else. What is sent must equal what plain values send. Both failed before.
