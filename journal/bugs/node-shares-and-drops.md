# The Node.js client sent other bytes than it was given, and dropped arguments

A tester found these, with no fault.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A function read its own put, changed the array and put it under a second key. The first key was committed with the change too | `Tx.read` gave out the draft's own array, and that of the cached read | It gives a copy |
| Three submits from one reused buffer all stored its last content | The request was encoded later, and again for each try | `submit`, `read` and `scan` copy what they are given |
| `decline(name, why, { fingerprint })` dropped the fingerprint, and declined another request's name | Twelve calls and the constructor did not refuse extra arguments | They do |
| `submit` with `min: undefined` committed without the bound | An undefined field counted as absent | A 64-bit field that is named must have a value |

**Tests.** Three in `cluster.test.ts`, from "changing an array that was read".

**Cost.** `submit` encodes its transaction twice. `ids.map(landfall.lookup, landfall)` is now an error, since `map` passes an index too.
