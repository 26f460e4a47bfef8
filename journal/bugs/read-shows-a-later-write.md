# In Java's async `transact`, a read showed a write that the function made after it

**How it showed.** A tester's function began to read a key, deleted it at once, and put what it had read under another key. That committed an empty text, and the value was gone. A read of 7 followed by an `add` of 1 gave 8.
It took no fault, only an answer that came after the write. The blocking `Tx` and the Node.js client were right.

**Cause.** The function's own actions were applied to the entry when the answer arrived.

**Fix.** They are taken when the read is called. The same tester found that a key which was read and then deleted kept its old revision in later reads. It now reads as absent, with revision 0.

**Test.** All three tests of `OwnWritesTest` failed before. The tester's program now passes.

**Cost.** One small list for each read.

A function that passes that 0 on to `expect` is now declined, as it already was without the first read: a check speaks of what is stored.

**A failed attempt.** Such a check was left out for a while. But the 0 can be the caller's own, and a third tester's function then overwrote a rival's insert. That is undone, and `aCheckOfAbsenceStillSpeaksOfWhatIsStored` fails with it.
