# A Node.js handler that ran again got the change that it had used up

**Found by** a tester.

**How it showed.** A handler that used `change.writes.shift()`, beside a rival, had an effect for 13 of 40 changes. The consumer was caught up, with no problem.

**Cause.** Every run got the same objects. The second found them empty, and committed the place alone. Repairs in Node.js and Python shared their partial in the same way.
A handler that was a generator never ran at all, and the place moved on too.

**Fix.** Each run gets a copy, made through the encoding, since protobuf's `clone` shares bytes. A generator is an error. It costs one more encoding and decoding of each change.

**Test.** `scripted.test.ts`, "each run of a handler or a repair has an argument of its own", and `test_workers.py`.
